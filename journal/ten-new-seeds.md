# Ten new seeds before 0.4.0

Each ran once on `a3dc5146`, by `testing/checker/check run --pace 0.5`, three at a time beside some eight other clusters. No answer was wrong, no write was lost, and no withdrawn patient returned. Two broke the promise that service resumes.

| Seed | Sites | Faults | Other options | Result |
| --- | --- | --- | --- | --- |
| 9101 | 2 | 8 | `--withdrawals --ledger-losses 1` | **5 queries ran out of time** |
| 9102 | 3 | 8 | `--acts --withdrawals` | **63 due answers were refused, and one reply took 10.0 s of 9** |
| 9103 | 2 | 10 | `--tls` | Passed |
| 9104 | 3 | 5 | `--ledger-losses 2 --withdrawals` | Passed |
| 9105 | 2 | 6 | `--slips 2` | Passed |
| 9106 | 2 | 4 | `--traps 3` | Passed |
| 9107 | 2 | 6 | `--finales 1` | Passed |
| 9108 | 2 | 6 | `--ledger-losses 1 --tls` | Passed |
| 9109 | 3 | 10 | `--withdrawals` | Passed |
| 9110 | 2 | 12 | | Passed |

The examples in both reports lie in the same 63 seconds, when the machine had 4.9 to 5.7 runnable threads a core. Each follows the restart of all of a site's replicas.
We inferred that cold replicas got too little CPU, as [before](answers-that-are-due.md). Crowding the machine was our mistake, since it left the cause open. It was [traced later](bugs/starved-node-serves-cold.md).

## A case that the new rule ends

A case of untrue bounds rolls the ledger back, restarts all but one of three sites, and waits for an answer that has one of the others. Since [only sites that kept running vouch](who-vouches-for-the-ledger.md), that answer never comes: all three are named missing.
The nodes that are up look just as they would if one had also lost a withdrawal. A better answer would name only the silent site and give no bounds. We did not build that.
