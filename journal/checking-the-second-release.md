# Checking the second release

## What the judge had not judged

We listed the contract's and the manual's promises afresh, and looked for the rule that would fail if each were broken.

| Gap | Now |
| --- | --- |
| No query had an exit, and no cohort was exported. | 30 queries a seed have exits, eras or a window on `DURING`. Their exported periods are compared row by row with a brute force written from the manual. They agreed at the first run, and in all since. |
| `maxCount`, `reachableCount` and blurring were judged only where present, so leaving them out would have passed. | They must be there. |
| An error's code only had to agree with itself. | It must agree with the manual's table. |
| Nobody sent `waitMs`. | A client does, and its answer must wait and finish. |
| An overload excused everything, even naming a busy site as missing. | It no longer excuses that. |
| Nothing checked that a blurred count repeats, or hides the sizes in `stats`. | Both are checked. |

The new clients add about 15% to the queries. `--lacks exits waits` gives an earlier seed its old load.
Elections over slow links are still met only by chance, since no fault kills a leader while its own group is delayed.

## Earlier excuses, reviewed

| Excuse | Verdict |
| --- | --- |
| A `counts` token may see a code as unmatched until it has been common for 30 s. | The contract gives 10 s for a site's first totals and no time for later ones. It is now 11 s after the first load, if no fault comes between. |
| It may be refused for naming a rare unit. | Too wide: the judge now checks that the unit was rare. |
| A subtracted pattern with `AGE` rules nobody out. | Kept. The contract only forbids doubt about patients whom no missing site knows. |
| An accepted loss ends at the version that `accept-loss` prints. | Too wide: a wrong number could have excused later writes. Whatever is acknowledged after the restore must now stay. |
| A blank ledger's snapshot comes before all others. | Kept. Outside a loss, `versions-grow` and `fresh` still reject it. |
| Any 400 is allowed while a site is misnamed. | Too wide: now only for a write that names the very site which `cluster.yaml` lacks. |
| A query on a forgotten snapshot has no deadline. | Too wide: it has. |

The new rules raised two false alarms. Noise may change when the ledger, and so its key, is lost (1003; the manual had said "always"). And a waiting query shows its snapshot up to 25 s after it was made (1024). Both records were judged again.

## Every run

Each ran once on a virtual machine of 8 cores with the start-up cache. The machines differed: the median load of a seed ran from 0.9 to 5.9 threads a core.

| Commit | Faults | New seeds | Seeds that had failed |
| --- | --- | --- | --- |
| 80d3ab3 | 92 | 1000 (on a shared machine) and 1002 to 1005: 1005 failed, and 1003 passed when judged again | |
| 3a105a8 | 874 | 1020 to 1039: 14 passed; 1024, 1027, 1030, 1033, 1034 and 1036 failed | 12 of 14 passed; 607 and 1005 failed |
| c040a81 | 679 | 1040 to 1057: all 18 passed | 6 of 8 passed; 1027 and 1036 failed |
| 0cb639d | 1,213 | 1100 to 1129: 22 passed | 1027 and 1036 passed |
| a93c973 | 833 | 1140 to 1159: 18 passed; 1150 and 1152 failed | 7 of 8 passed; 1101 failed |

We ran out of machine time for 1152 and 1101 on a93c973. Their records so far show 20 and 3 refusals, and no wrong answer; 498 of their snapshots were never settled.

Seeds 1020 to 1057 have the options of [those from 900](checking-the-new-engine.md#the-second-batch), and so have those from 1140, all with `--tls`. 1100 to 1129 have `--tls`, but for 1128 and 1129:

| Seed ends in | Options of `check run` |
| --- | --- |
| 0, 1, 5 or 6; and 1128, 1129 | `--faults 32 --slips 2 --ledger-losses 2` |
| 2 or 7 | `--faults 42 --slips 1 --ledger-losses 1` |
| 3 or 8 | `--faults 30 --slips 1 --ledger-losses 1 --finales 1` |
| 4 or 9 | `--acts --faults 22 --slips 1 --ledger-losses 1` |

**Across machines** we ran `check record` and then `judge --faults`, with TLS. Site a had three machines of 2 cores, sites b and c shared three of 4, the ledger and two gateways had three of 4, and the recorder had a tenth.
The 14 faults were four partitions, two one-way ones, a paused machine, a lossy link, a delayed one, and five power cuts that dropped unsynced writes, two of them of all nine machines at once.

| Seed | Commit | Outcome |
| --- | --- | --- |
| 1001 | 80d3ab3 | **Not judged**: we gave the recorder's machine back before its record was saved. It had 15 faults. |
| 1006 | 3a105a8 | Failed: 2 queries were refused as overload 10 s after all machines were back. |
| 1130 | 0cb639d | Failed: 5 to 8 s after all were back, 6 queries were refused and 7 named site a as missing. |
| 1130 | a93c973 | Passed, on other machines. |

## What failed

No run gave a wrong cohort or an untrue bound, or lost a write.

| Symptom | Seeds | Cause, and outcome |
| --- | --- | --- |
| A ledger node with a disk from before a new founding never rejoined. | 1030 | Its peers refused its other history, so it found no leader. Mended in 0dd1fbc. |
| The ledger committed nothing for about 7 s after an election. | 1034, probably 1024 | We blamed a copy from the dead leader, which was wrong: a node that had just restarted waited on its own review. Mended in 6277564. |
| A write got an empty 500, 20 ms after its node began to listen. | 607 | Two first requests raced in Javalin's lazy set-up. Mended in 36639d3. |
| Queries were refused in [the backlog after an outage](backlogs-and-returning-sites.md). | 1005, 1006, 1027, 1033, 1036; 1101, 1106, 1111, 1120, 1130; 1150, 1152 | Restarted processes are cold, and the waiting queries meet them together. It became rarer, and remains. On 0cb639d the four seeds were among the six with the highest load. |
| The median query took 2 s while a replica and a gateway were cut off. | 1027 on c040a81 | Not found. The time was inside the runs, not in the queue. |
| A gateway that resumed from a pause named a delayed site as missing for 6 s, at a low load. | 1118 | A broken connection had marked the site as down. Since 2dc1672 only a failed new one does. |
| One query gave a site up when all connections to it were reset. | 1105 | The same. |
| The same query and members got other noise. | 1100 | Loading a vocabulary does this, even with no `UNDER`. We reproduced it on an idle cluster. Mended in 9e84433. |
| `undeterminedCount` was 3,168, of 3,156 patients ever sent. | 1119 | The surplus was constant, and followed a forced expiry. Each erased pseudonym gets a number of its own, which would explain it. Since 9e84433 they are not counted. |
