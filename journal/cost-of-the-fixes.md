# What the fixes since 0.2.0 cost, and a check of the result

## Time

Release 0.2.0 (c98a0e6e) and 78400848 ran alternately, three times each, on an otherwise idle machine of 32 AMD EPYC cores.
Four sites of three replicas held 40,000 synthetic patients. `bench` ran for 20 s after 10 s of warm-up, at 60,000 queries an hour and 5,000 written events a second.
Each run timed 334 queries and checked 15 answers by brute force; none was refused or wrong. The file had 6,000 synthetic patients, and went to a new cluster of one site.

| | 0.2.0 | 78400848 |
| --- | --- | --- |
| Query, median, ms | 37.2, 37.5, 38.7 | 39.1, 34.6, 37.8 |
| Query, p99, ms | 150, 164, 157 | **219, 180, 205** |
| Write, p99, ms | 85, 78, 80 | 86, 75, 78 |
| `generate`, s | 9.4, 7.9, 8.1 | 9.5, 8.4, 10.5 |
| Loading the event file, s | 5.8, 5.6, 6.6 | **7.8, 7.4, 6.7** |
| `up`, s | 5.4, 5.3, 5.4 | **13.5, 11.6, 13.0** |

`up` now waits for the nodes to warm up. The slower p99 and load were not profiled, and a p99 of 334 queries rests on three or four of them.
Four earlier comparisons had a slower p99 too: a median of 159 against 115 ms at 8a64f722, 213 against 147 at 73ca4ccb, 244 against 187 at 7e325a99, and 224 against 204 at 630f60b1.
Loads of data sets and the full size were not timed.

## Failovers

Release 0.2.0 and 91edf03f ran alternately, three clusters each, with one site of three replicas and three ledger nodes. **The machine was shared**, at 40 to 97 runnable threads on 32 cores, so only large differences would show.
One client wrote single events at a follower. In each cluster the site's leader and the ledger's were each killed twice with `SIGKILL`. The figure is the longest wait for an acknowledgment after the kill.

| | 0.2.0 | 91edf03f |
| --- | --- | --- |
| The site's leader, s | 1.53, 1.23, 1.36, 1.32, 1.41, 1.52 | 1.39, 1.39, 1.51, 1.63, 1.29, 1.35 |
| The ledger's leader, s | 1.43, 1.19, 1.14, 1.39, 1.73, 1.43 | 1.58, 1.26, 1.35, 1.62, 1.77, 1.52 |
| A write before each kill, range of the medians, ms | 27 to 48 | 26 to 61 |

The medians are 1.39 against 1.39 s for the site, and 1.41 against 1.55 s for the ledger. That is within the spread of the election timer, which is 0.4 s.

## Promises

A model that wrote none of the code recorded clients under faults, with TLS, and judged the record with its own checker. Each seed ran once.

| Commit | Seed | Faults | Writes; queries | Result |
| --- | --- | --- | --- | --- |
| 54ad2c31 | 7101 to 7103 | 104 | 1.9 million events | Nothing lost or wrong. Writes once stopped for 8 s just after the ledger grew |
| dac704d4 | 9311 | 26 | 2,372; 668 | Nothing lost or wrong. At 2 to 7 runnable threads a core, 366 of 9,122 replies took over 10 s and 15 due answers were refused |
| 73ca4ccb | 9427 | 31 | 2,926; 498 | Every check held. It had no power cut of all nodes, no resizing and no long one-way cut |
| eeee7e60 | Two runs | 38 | 868,000 events | Nothing lost or wrong; 29 snapshots could not be judged. At over 3 runnable threads a core, 28 of 9,574 replies took over 10 s. One run had rebuilds, and named sites missing 120 times; the six that were read lay within one |
| 9180abff | One run | 14 | 265,096 events | Nothing lost or wrong; 18 of 121 snapshots were not judged. At nearly 6 threads a core, 6 of 2,225 replies took over 10 s |
| 6626af55 | Six runs | 146 | 2.08 million events | Nothing lost or wrong; 103 snapshots were not judged. Time limits were missed 44 times at 2 to 3.5 threads a core, 21 of them for [a leader that could not be called](bugs/leader-that-cannot-be-called.md) |

Most of these runs left out restoring, rebuilding the ledger, data sets, upgrades, scale and most of the language.
