# What protects each command of the ledger

**Problem.** After a restart, a bare majority of the ledger could elect a leader once it had heard every site. The sites knew only of what they had asked for, and of the four acts that were told to them. So one disk that went back, beside a lagging node, lost a vocabulary, a definition, a pin, a record or an audit entry. [The model](four-of-five.md#the-model) had no sites, and so lacked this very path.

The argument came first, then the code, then the model, which corrected both twice.

## The rule

`Protection.of` names the protection of every command, in a switch with no default. A new command does not compile until it is listed. `Safekeeping` applies it in the one place where calls are committed, before the answer.

| Protection | Commands | It is acknowledged once |
| --- | --- | --- |
| Spare copy | Pin, release, expiry, keeping and dropping a record, a new token, a sign-out, archiving, adding and retiring a site, `accept-loss`, `finish-recovery`, a rebuild | The ledger has five seats. Or all three nodes hold it. Or most replicas of one site have its mark. |
| Most sites | A vocabulary, a definition | Most sites have its mark. |
| Told by its route | A withdrawal, a revocation | Most sites have the act itself, as before. |
| The site that asks | Reports, corrections, links | Most of that site's replicas have the mark, as before. A lost copy is made again from the site's log. |
| A later command | A blob's chunks, a reservation, a ballot | Never by itself. |
| The election | Snapshots, queries' audit entries, a `counts` token's daily use | It is committed. |
| None needed | Reads, ticks, reviews, scrubbing, `stop-waiting` | It is committed. The consent ends with any restart anyway. |

A request that finds its act already done, such as a repeated `keep` or archiving, waits for the same protection.

**Five nodes** no longer let the sites stand in for a fourth node. Any four include two holders of a committed entry, so one that remembers. The sites decide only if every node has answered, and each that is ahead is distrusted or lacks the floor, since no wait would then help.

**Three nodes.** If all three hold an entry, every majority has one that remembers. Otherwise, two that cannot rule out a rollback must hear every site, so one site's mark is enough. A site that retires cannot take the last mark along, since its retirement is a later entry, and protected too. Retiring the last site needs none, and a rebuild needs one only if one has answered it.

A witness takes its mark from whoever leads when it calls back. So the ledger then commits one more entry, and checks that it still holds the act.

A vocabulary and a definition need most sites, because their loss changes cohorts, and must be found out even after two rollbacks.

**What three nodes can still lose** is a query's audit entry, with a snapshot that only this query made. Such a winner now always reviews, so the numbers jump. A node that returns with committed entries which its leader lacks logs `ledger-forgot` before it sets them aside.

## Options

| Option | Why not |
| --- | --- |
| Tell most sites of every act | Records and sign-outs would each cost a synced write on every replica, and no token could be made while most sites are down. |
| Three nodes always elect with all three | One dead node and one restart would stop the network. |
| A spare copy of every entry, so that three of five could still elect | Every query would wait for the slowest follower, and for a hospital while one is down. |
| The winner jumps to a far higher term | A forgotten history may have jumped too, so it would rest on a clock. |

Only the chosen design was built.

## The model

All runs have paused leaders and one rollback. *Acts* means that only protected entries must be kept.

| Nodes | Elections, proposals | Rules | Result |
| --- | --- | --- | --- |
| 3 and 5 | 2, 2 | Sites may stand in, and every commit counts, as in 0.6.0 | Loss |
| 3 | 3, 3 | Acts, witnessed with no later entry | Loss |
| 3 | 3, 3 | Acts, and a winner that hears the sites needs no backing | Loss: two win one term |
| 3 | 3, 3 | Acts, and logs are compared by terms alone | Loss: see below |
| 3 | 3, 3 | Acts, as built | None in 8.7 million states |

Five nodes now have only the rules that the earlier runs checked.

**Terms fall.** Two nodes that elect after a rollback may go on in a lower term than the third has reached. Its log, which they have given up, then looks the later one. With the sites away it won, and turned the other two out. The argument had missed this. Each ledger node now says what it knows to be committed, and does not count for a winner that lacks it. `FallenTermTest` has the story.

**Wrong guesses.** We first asked the three nodes twice whether they hold an act, against a loss that the model showed. The backing of the winner ended that loss too, so one round is enough. The first witness calls also went to the ledger's own nodes, whose marks no election reads, and could only force a rebuild. Three further losses were the model's own: it let a leader count followers that it had never heard, let a candidate stand in its voter's term, and took an old commit for a new one.

**What the model assumes.** A follower whose log differs from its leader's under one term is found by its hash, and replaced. A node remembers what it knew to be committed. That note is not synced, so a power cut can age it. Then falling terms, with every site and gateway that has a newer mark away, could still lose an act, and the first site to return would prove it.

## What it costs

- With two of five nodes dead, a restart of a third stops the ledger until a fourth is back, or both start on empty folders. Before, the sites could stand in.
- A vocabulary needs most sites, and so does saving an unchanged definition.
- With one of three nodes down, an act needs one site, and takes a call to it. Otherwise it gets 503, though it has taken effect. A node that hangs adds 0.4 s.
- An election that its first survey leaves in doubt waits up to 1.5 s for a silent node, and not 0.4 s.
