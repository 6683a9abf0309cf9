# Withdrawing a patient

**Problem.** Nobody could take one patient out of the network. A withdrawal must hide the patient on every snapshot at once, with no hospital in particular up, and it is saved data.
The ledger alone cannot keep it, since the ledger may be rolled back or rebuilt from nothing. A revoked token survives that only because a rebuild voids *every* token, and we cannot hide every patient.

The argument was written before the code. [The end](#what-building-it-showed) says what changed since, and [an independent test](testing-withdrawals.md) later added a key and closed most of what it did not survive.

## The list

One value, `Withdrawals`, maps the hash of a pseudonym to a state: erased or not, a *ballot*, and hidden or not, compared in that order.
Two lists merge by taking each patient's higher state. Merging is commutative, associative and idempotent, so a copy may be sent late, twice, in part or in any order. There is no cursor that a rollback could falsify.
The highest ballot that was given out is itself an entry, under a key that no pseudonym has.

The ledger holds the list. Each site holds a copy in its replicated log, and its leader keeps that up to date. A copy is named by a digest, and is compared and fetched in 256 pages.
To *spread* a list is to have most sites log it, and to have most replicas of each of those sync a mark of the ledger. That is the call by which a revocation is witnessed, with one more step.

## An act

1. The ledger gives out the next ballot. It refuses while its list is in doubt.
2. The list is spread.
3. The ledger merges the patients in, under that ballot, and writes the audit entry. It refuses while in doubt, or if it has been rebuilt since step 1.
4. The list is spread.
5. The node that serves the request asks the ledger once more, showing its own highest mark. It acknowledges only if the epoch is still that of step 1. Step 2 ends with the same question.

## When the ledger's list is in doubt

| After | Until |
| --- | --- |
| Most ledger nodes restart | Half of the sites have shown marks that the ledger holds. This is the rule for tokens. |
| Any node shows a mark that the ledger lacks, and it has ever given out a ballot | A rebuild |
| A rebuild | Half of the sites that there were at the rebuild have handed their lists in, or all that are left |

Meanwhile every snapshot is handed out with all of its sites missing. So no answer is complete, and none has a certain member.
After a rebuild a site counts as heard only by a report that shows its list to be empty, or equal to the ledger's. A site with no patient and no list may be new or wiped, and does not count towards the half.

## Why it is safe

Assume what tokens assume: a running process does not lose its log, and a site that is counted has not forgotten what it logged or what most of its replicas synced.

**A list that is not in doubt has everything that was spread.** By induction over breaks. Without a break the ledger loses nothing.
After a restart, half of the sites meet most of them, so one confirmed site has a mark from the spreading. The last question shows that the ledger which gave that mark had the list: one that lacked it would have refused the node's own mark, and a rebuilt one has another epoch.
After a rebuild, one of the sites that handed in had logged the list. Its report follows its enrolment in the new epoch, which is a barrier in its log. Had it logged the list only after that, the last question would have met the new epoch.

**A later act beats an earlier one, acknowledged or not.** No entry has ballot *b* before *b* was spread, so every later step 1 gives a higher one.
This is what step 2 is for. Without it, an undo that failed could lie at one silent site while the ledger forgets it unnoticed, gives its number or a lower one to a new withdrawal, and acknowledges that. The undo would win when the site came back.
An act that failed may still take effect later, as any write may, but never over one that began after it. A late copy of a request with the same `Idempotency-Key` gets the same ballot. A request whose first copy is late needs [a turn](turns-of-an-admin.md).

**A query sees every acknowledged act.** The entry that gives its snapshot also names the list's digest, for an old id too. Every gateway that merges a part uses exactly that list or declines.
The list is applied where a range's patients are first numbered for the merge (`Directory.shown`), so no stage, bound or tally ever has the patient, and no site is asked about them.

**Sites that come and go.** A new site enters snapshots only with a list equal to the ledger's, and so does one whose loss was accepted. `retire-site` spreads the list over the sites that stay.

## Erasing

An erasure is a state of the list that nothing beats. A site's leader finds such patients in its own table, and logs a purge. Applying it kills their rows at stamp 0, which every version sees.
The rest is how an unloaded source goes: each replica rewrites its segments, the leader fills the log's last file and has the names blanked, and each replica drops its older checkpoints and log.
The site's state notes each later entry that may have brought such a patient back, and the leader then does it all again. A restored site finds the ledger's list ahead of its own, and does the same.

- **A purge changes old versions under a running query,** whose list may lack the patient. With the events gone at one site only, `"B" AND NOT "A"` would gain them. So a reply says how many patients were erased in the list by which its replica last purged. Erased sets only grow, so a gateway that knows of fewer starts again. The same holds if its directory has lost a name meanwhile.
- **A lagging replica may still have rows whose name is blank in the directory.** Blank places are therefore hidden too.
- **A correction may have moved an event from another patient to this one.** If its row simply went, a late copy of the first revision would bring the other patient's event back. A row past revision 1 leaves a retraction with its id, which agrees with any content.
- **Blanking a name makes running loads start again.** A load that has the patient would never end, so names wait until no load runs. Rows do not wait.

## What it does not survive

This is the list as it stood. [A later rule](who-vouches-for-the-ledger.md) goes through each line.

- The loss of the ledger together with that of a site which is restored from an older backup, while the other sites that know are silent. The patient is hidden again once one of those is heard.
- Retiring sites that know while the ledger is in doubt, until those that do not are half of the rest.
- A rollback of the whole ledger while the only counted site that knew has lost its mark, as when one replica was emptied and another is silent. Revocations have the same gap.
- A site that lies. It can hand in any list, but only after an admin's `rebuild-ledger` or `accept-loss`.

## Options

| Option | Why not |
| --- | --- |
| Marks alone, as for tokens | They show that something was lost, and cannot bring it back. |
| A file at each replica, like `revoked-tokens` | An emptied or added replica would need rules for when it counts. That was the second hole in [pacts](pacts-of-the-ledger.md). The site's log has those rules already. |
| A numbered log of acts, which sites follow | After a rollback one number means two acts. |
| A random tag for each withdrawal, which an undo names | It needs no ballots. But a list of opt-outs that is sent every night would grow for ever. |
| Hashes under a secret of the operator's | No secret reaches all ledger nodes and outlives them: `admin.token` is meant to be replaced. Losing a new one would undo every withdrawal. And a site must find erased patients in its own loads, so it could test a guess anyway. |
| Hiding at the sites | Every replica would have to be told before the command returns. |

## What building it showed

- **A network with no withdrawals pays too.** A ledger that lost the first withdrawal cannot know that there was one. So after a restart or rebuild with most sites down, `admin.token` used to get bounds from the others, and now gets none.
  At first any known loss of entries also made all sites missing. The argument does not need that, so it now holds only once a ballot was given out. There it keeps a site that carried out a lost erasure from answering on old snapshots.
- **Looking for the bytes found two places that reading had missed.** A load's files stay beside the log for 20 s, for slow replicas; an erasure now deletes them at once. And gateways keep each site's list of codes until it is renewed, which stays so.
- **We first let live writes bring an erased patient back,** as loads do. Each would have put the pseudonym into the ledger again, and had every gateway copy the directory when it was blanked. They are now dropped as the entry is applied. The log must still be scrubbed, with a rest of at least 10 s.
- **`newSince` takes two snapshots,** and could get two lists. It starts again if they hide different patients. No test reaches that race.
- **Kept FHIR rows lie under the record that a resource names,** which may have been merged into the erased patient's. Dropping the link with them would have brought that record's later resources back under its old pseudonym.
- **The first run with 100,000 patients was refused,** by a limit of 4,096 values on JSON bodies. Every test had used a few.
- **The 16 bytes of an erased patient stay.** Ranks depend on their place, so freeing it needs a new history of the site's list.

## Runs

All were on a busy machine. The history checker passed with `--withdrawals` on seed 7001 (17 faults, among them every kind of loss of the ledger) and 7002 (33 faults, with a restore, an added and a retired site): 83 acknowledged acts, 40 others, and 905 answers. Both ran before live writes were dropped.

`experiments/withdrawals/turn.py` ran once, on 60 million events of 120,000 patients at 6 sites of one replica. It hides and shows 100,000 in turn. Strangers are pseudonyms that no site has, which spare no work. These are medians in ms, and the noise is as large as the differences.

| Query | Nobody withdrawn | 100,000 patients | 100,000 strangers |
| --- | --- | --- | --- |
| One code | 16.3 | 15.3 | 14.3 |
| Everyone | 18.8 | 18.8 | 14.5 |
| A sequence | 28.9 | 25.3 | 24.9 |
| With attrition and a breakdown | 34.0 | 26.7 | 31.7 |
| Coverage | 17.2 | 17.9 | 16.8 |
| The first after the list changes | 43 | 87 | 60 |

| Command, with Java's start | 1 patient | 100,000 |
| --- | --- | --- |
| Hide | 1.2 s | 2.1 s |
| Undo | 1.1 s | 1.8 s |
| Erase | 10.3 s | 8.5 s |

The first query after a change fetches the list, and hashes the names of the ranges that changed. That grows with the network's patients, and was not measured at full size.
