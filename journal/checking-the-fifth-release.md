# Checking the fifth release

In five records, no judged answer was wrong, and no acknowledged write was lost. 57 answers went unjudged.

A model recorded clients' requests to three sites of three replicas, three ledger nodes and two gateways, on 32 shared cores. A separate judge compared answers and exports with brute force. Neither is in the repository.
Faults included kills, pauses, cut links, power cuts that drop unsynced writes, full, damaged and old disks, restores and rebuilds of the ledger.

| Commit | Seed | Faults | Requests | Complete, incomplete answers | Flagged |
| --- | --- | --- | --- | --- | --- |
| e6d26ffb | 4101 | 13 | 12,468 | 1,400, 166 | Saves refused after `stop-waiting`; audit numbers that jump |
| e6d26ffb | 4102 | 7 | 19,619 | 3,002, 28 | An act without a turn; a ledger node that could not restart |
| e6d26ffb | 4103 | 20 | 13,375 | 2,345, 46 | Acts without a turn, or across a rebuild; sign-on after one |
| e6d26ffb | 4104 | 15 | 15,479 | 1,845, 185 | 404 for revoking a token that was never made |
| 953839eb | 5101 | 18 | 17,425 | 2,802, 186 | One blurred early count differed from its answer's |

Those refusals and jumps are correct. In 4102 the node's port was taken, cause unknown; the faults ended early, and the audit trail went unjudged.

5101 ran once, at load averages of 12 to 27. Its counts, 315 and 310, were both within 12. An undo that had timed out was restoring two members around then, which would change the noise. We did not isolate that.

## The judge

Its excuses followed the flags, so another model checked them. The one for the 404 also passed a doctored record in which that token worked. With narrower excuses the judge catches that, and excuses the same real replies.
In a record with a rebuild, it does not check that one faulty replica is hidden, nor that older snapshots last.

## Not tried

Of 262 listed promises, these records have no check for 179:

- **Storage:** I/O errors, memory limits, format versions.
- **Queries:** most of the language, vocabularies, ATLAS, values, notes, midnight.
- **Loads:** formats beyond one OMOP table and event files, deltas' rules, merged records, what an erasure leaves on disk.
- **Clients:** Java, Python, R, the workbench, moving to another node.
- **Operations:** upgrades, `accept-loss`, adding or retiring sites, archiving the audit trail.
- **Access:** TLS, tokens' expiry, a stopped issuer, what messages disclose.
- **Service:** overload, full size, writes resuming in 5 s.
