# Checking the promises after the new refresh

Since 0.3.0, the command keeps a source's rows, all sites save a dealt load jointly, and bounds are absent while the ledger cannot vouch for a site.
A model that wrote none of this checked it from outside, on commit 9e815532. Its scripts share no code with the product or with `testing/checker`, and are not in the repository.

## What was run

The cluster had 3 sites of 3 replicas, 3 ledger nodes and 2 gateways, without TLS. Six writers and six readers recorded all that they sent and got, for 220 s.
Beside them, one client loaded small OMOP deltas with `--deal --add`, and repeated each until it was saved. The deltas added results, joined stays and changed a birth.
Some commands were killed, and another client corrected and retracted the loaded rows. A judge then compared the record with its own brute force.
Each seed ran once. The judge caught all 8 faults that were planted in the record for its new rules.

| | Seed 7101: mostly one node or site killed, paused or cut off | Seed 7102: up to six nodes at once |
| --- | --- | --- |
| Load average, on 32 shared cores | 12 to 49 | 104 to 170 |
| Faults; restarts of most ledger nodes while a site lacked its majority | 14; 1 | 8; 2 |
| Acknowledged writes; cross-site corrections | 2,760; 488 | 592; 106 |
| Complete; incomplete; refused answers | 1,926; 145; 3 | 535; 371; 40 |
| Deltas; killed commands; stops | 21; 12; 4 | 3; 1; 2 |
| Corrections of loaded rows; the longest wait | 126; 5 s | 63; 22 s |

## Verdicts

| Promise | Verdict |
| --- | --- |
| Saved, whole, one snapshot, harmless retries | Held, on 1,466 snapshots. |
| Exact, or says so | Held for counts, attrition, breakdowns, members and exports. |
| Bounds are true or absent | Held in all 516 incomplete answers. The 141 that missed an unconfirmed site had no upper bound. |
| `canBeFinished` | True in all 516, and each gave the exact cohort later on its snapshot. |
| Service resumes | Writes resumed within 5 s after 8 of 8 single faults. No reply of a running gateway was late. |
| A delta is whole or absent at each site | Held in 850 exported versions. |
| Deltas and their repeats give what one load would | Held in both runs. |
| No correction is undone or held up for good | Held for all 189. |

**One stop gave an untrue reason.** A result was retracted by id. A later delta brought another result of that patient, code and date, with a new key and value.
The load stopped, saying that the retracted row had "left the extract", although the source still had it. Nothing was saved, and `--yes` gave the right events.

## A load that only some sites saved

No random kill fell between two sites' adoptions, so a third run forced that, on 3 sites of one replica (seed 7103).
For each of four deltas, a proxy lost one site's adoption, and the command was killed after the others had saved. Rows were then corrected, and the load repeated.
Every site had its share whole or not at all, the end was what one load gives, and all 11 corrections stayed.

A correction of a row that the sealed share removed waited 6 to 7 s when the load was repeated at once, and 299 s when it was not. The manual allows five minutes.
After a prompt repeat, that correction is stored beside the changed row with no stop, as [the design](saving-a-dealt-load.md#what-is-left) foresaw.

## Not checked

Power cuts, lost or rolled-back disks and a rebuilt ledger were not tried, so `canBeFinished` was never false.
Nor were TLS, access control, what summaries reveal, overload, upgrades, scale, `--replace`, erasure, a lost folder of kept rows, or any format but OMOP.
The readers called gateways directly, so these runs say nothing of how the client packages move to another gateway.
