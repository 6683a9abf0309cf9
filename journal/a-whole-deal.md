# Making a dealt load whole

**The problem.** Each site adopted its share of a `--deal` load in an entry of its own. A query between two of those got a complete answer that was true neither before nor after the load, and a killed command left that state for good.

## Options, weighed on paper

| Option | Why not, or why |
| --- | --- |
| The ledger holds back a site's version until all shares are reported. | A version is a position, so it holds back the feed's later writes too. One dead site would stop every other's acknowledgments. |
| Snapshots with only some shares count as incomplete. | Every load would spoil some answers with no fault. After a killed command someone must still finish the load, which needs all that follows. |
| Store the share at once, as rows that wait like a correction's part. | Removals, the source's generation, merges and holders would each need a waiting form, and a way back. |
| Each site *pledges* its staged share, the ledger decides, and the site adopts it when it logs the decision. | Chosen. The ledger keeps no new state, and gateways do not change. |

## The design

1. After the [seals and checks](saving-a-dealt-load.md), each site logs a pledge. It is judged as adoption would be, the store's verdict included, and it adds the note of a correction's part that has no rows of its own.
2. The ledger treats the deal as any cross-site correction. The entry that takes the last part gives every site a version that lists its part as released.
3. A site logs the outcome. That entry adopts or drops the share. The leader does it if the command does not, and withdraws a deal that has waited 20 s.
4. A version at position P may list a part that the site only adopted at Q, after P. It is read as the stamps up to P, and Q. A replica waits until it has applied Q.

## Why it holds

- **All or none.** A version has the share if it lists the part, or lies past the entry that logged its release. The ledger already makes that true of all of a correction's sites or none, through restarts, rebuilds and retirement. Where it cannot know, it marks the site unknown.
- **A pledge can be kept.** Only the ledger's outcome ends it. Until then the log puts off whatever could change the verdict: writes and files with an id that the share stores or removes, and all other loads and unloads of sources. The names of its patients are not blanked. An erasure is not put off. So adoption judges nothing again, lets a stored row win a conflict, and purges erased patients in the same entry.
- **P and Q without what lies between is a true state.** Those entries touch no id of the share, so its births and kills are those that it would have had at P. A part that waited at P may touch one. So a site hears and logs a deal's outcome before any other.
- **Feeds go on.** Other writes get versions as ever, with or without the share.
- **Bounds stay true.** The share's rows count as changed at the pledge and again at the outcome, as a part's do.
- **No two deals wait for each other.** A site has one pledge at a time, and each command pledges at the first site by name before the others.

## The price

- One more entry and two more reports for each site, and the store judges the share twice.
- After a command is killed among its pledges, what they put off waits up to 20 s. If the ledger restarts just then and one of the sites stays silent, it waits until that site is heard or retired, since the deal may have counted there.
- A dealt load is refused until all replicas of its sites are upgraded. The command of 0.4.0 would not pledge, so its upload is refused. Refusing its adoption would have left half a deal at the sites that were not upgraded yet.

## Under faults

Two sites of three replicas and three ledger nodes took 34 dealt replacements, deltas and unloads, beside two feeds and three readers. All but three met a fault as soon as a site showed a pledge: the command, a leader, a site, the ledger or all of them were killed, a leader's disk was emptied, or the ledger was emptied and rebuilt.
None of 84,967 complete answers had half a deal or lacked an acknowledged write, and 954 snapshots that were asked again gave the same count.

## What stays

`accept-loss` gives up a restored site's share with its other writes, as it does its part of a correction. Release 0.4.0 may have left half a deal too. So [what heals sites that are apart](bugs/half-saved-deal.md) stays.
