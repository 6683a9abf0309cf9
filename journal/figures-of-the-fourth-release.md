# The figures of release 0.4.0

[Benchmarks](../docs/benchmarks.md) has the tables. Its longer form, with every figure of the commits between 0.3.0 and this release, is `git show 9b94e471:docs/benchmarks.md`.

## What the tables of `1c59151c` leave out

No query was refused and no checked answer was wrong: 39 a turn beside 0.3.0, and 37 beside `102c307`. The two comparisons ran on different machines.

**The host was busy during the comparison with 0.3.0**, less so with each turn. 0.3.0 went first in each pair, so the times flatter this release. The last row shows it.

| | 0.3.0 | `1c59151c` |
| --- | --- | --- |
| A wide query's summaries, kB | 2,377 | 1,176 |
| Everyday p99, ms | 158, 147, 129 | 138, 126, 128 |
| A count's p50, ms | 63, 58, 53 | 63, **59, 59** |
| The page's p50, ms | 109, 96, 78 | 92, 84, 77 |
| Members' p50, ms | 60, 60, 54 | **66**, 55, **62** |
| The slowest index dates, ms | 95, 110, 89 | **106, 131, 116** |
| CPU of index dates, ms | 529, 621, 494 | **617, 747, 773** |
| An export's p50, ms | 75, 72, 66 | **79**, 65, **70** |
| The slowest export, ms | 268, 249, 217 | 133, 137, 116 |
| The p50 in 5 s under writes, ms | 117, 67, 73 | **163, 80**, 63 |
| The slowest query meanwhile, ms | 571, 396, 363 | 546, 316, 258 |
| Cores meanwhile | 11.0, 9.4, 9.6 | **12.7, 11.6, 10.0** |
| Writes alone: p99, ms | 138, 124, 117 | 119, 108, 108 |
| Cores meanwhile | 5.1, 4.2, 2.9 | **6.7, 5.3, 5.2** |
| The whole turn, core-seconds | 2,066, 2,029, 1,854 | 1,377, 1,329, 1,201 |
| Core-seconds spent waiting for the host | 1,222, 297, 128 | 449, 153, 73 |

| | `102c307` | `1c59151c` |
| --- | --- | --- |
| A wide count's summaries, kB | 3,903 | 864 |
| Everyday p50, ms | 49, 39, 40 | **56, 48, 46** |
| Everyday p99, ms | 104, 87, 108 | 93, **96**, 85 |
| The slowest count in 5 s under writes, ms | 399, 298, 336 | 237, 242, 227 |
| Cores meanwhile | 14.1, 12.2, 11.7 | 9.4, 8.1, 8.3 |
| A write's p50, ms | 34, 32, 31 | **36, 34, 33** |
| `up` of a new cluster, s | 4.2, 3.7, 3.5 | 4.2, **4.0, 4.3** |
| The whole turn, core-seconds | 1,184, 1,022, 976 | **1,243, 1,145, 1,103** |
| Core-seconds spent waiting for the host | 11, 2, 1 | 6, 5, 2 |

### Beside DuckDB

```sh
experiments/one-machine/run create big 12 1 150000
experiments/one-machine/run duckdb big --shapes everyday --kept-back --queries 100 --timeout 5 --memory-gib 50 --warm-up 30
```

The second command ran three times, on 75,404,253 events and 32 idle cores, and restarted the cluster each time. Size and warm-up were cut to fit the time left. DuckDB finished every query, and all 100 counts were equal in each run.

**Halvern's median is 1.7 to 1.8 times DuckDB's**, and its p90 is 31, 34 and 37 ms against 30 each time. This was not profiled. The earlier comparison that Halvern won had 12 times the events, 60 sites, ordinary shapes and a warm-up of 150 s, so the two say nothing about a change between their commits.

The sections below are of `633ca0b1`, before [the compilers' thresholds changed](what-the-compilers-did.md).

## A check that did not end

Turns on the kept-back shapes ran out of time after their queries, and lost their figures. On 9,000 patients the check was still at one chronic patient after 130 s. Two thread dumps both showed `Steps.count` in the reference: a count of events, codes or dates scanned the whole term for each step, and such a patient has 200,000 events.

Leaving the chronic patients out would have checked less, and where the engine is most likely to be wrong. Instead the count skips, by binary search, the rows that start outside its window, and stops one past the guard's limit. Every row that is left still passes the old tests. A patient's checks also run in parallel.
A run of 200 queries with the same 44 checks on 5,000 patients then took 45 s in all, on a busy machine. The three changes were not timed apart. A count of distinct codes over all time that never reaches its limit is still quadratic.

A turn that fails now prints the figures that it has.

## Cold nodes cost more than they did

The first comparison asked its queries of a new cluster: ordinary shapes, 12 sites, 30,000 patients, 150 queries after a warm-up of 5 s, on 32 idle cores.

| ms | 0.3.0 | Shortly before `633ca0b1` |
| --- | --- | --- |
| CPU of a count | 269, 268, 250 | 431, 421, 416 |
| CPU of the page's request | 745, 737, 677 | 1,102, 1,084, 1,006 |
| Everyday p50 | 58, 52, 48 | 59, 60, 59 |
| The mix's p99 | 380, 348, 341 | 262, 235, 265 |
| `up` of a new cluster | 10,170, 9,983, 9,801 | 4,591, 4,939, 4,865 |

A new cluster's nodes now skip their own warm-up, which halves `up`. We guessed that this was the whole loss, and moved the turn's restart before its queries, so that both builds warm up.
**The guess was at most half right.** On `633ca0b1`, with kept-back shapes and twice the patients, a count still took 1.33 times the CPU, where it had taken 1.57.

The rest was not profiled. [An earlier profile](a-wide-querys-floor.md) of such a cluster found mostly compilers, and with a warm-up of 15 s, 250 queries and 100,000 patients, `91b97b2c` took 249, 314 and 334 ms against 258, 299 and 264. So we blamed more code to compile, [wrongly](what-the-compilers-did.md). These short turns show a cluster's first minute, and not its steady state.

The comparison on kept-back shapes:

| ms | 0.3.0, `669f24e8` | `633ca0b1` |
| --- | --- | --- |
| The mix's p99 | 469, 503, 476 | 213, 287, 201 |
| Everyday p50 | 53, 56, 55 | **59, 63, 56** |
| The page's request, p99 | 1,772, 1,826, 1,737 | 267, 304, 265 |
| Its CPU; target a fifth | 1,534, 1,527, 1,489 | **1,234, 1,362, 1,269** |
| A count, p99 | 119, 111, 102 | **131, 175, 131** |
| Its CPU; target 0.6 times | 406, 398, 368 | **497, 565, 528** |
| Index dates, p50 | 56, 62, 51 | **70, 85, 66** |
| A write, p50 | 46, 46, 45 | 37, 37, 36 |
| Loading 3 million events | 8,141, 6,599, 7,433 | 6,547, 7,109, 6,381 |
| Starting three new sites | 9,437, 9,915, 9,369 | 4,589, 4,840, 4,497 |
| Restarting the 12 | 14,530, 14,062, 14,490 | **15,163, 14,974, 14,884** |

| | 0.3.0 | `633ca0b1` |
| --- | --- | --- |
| A wide query's summaries, kB | 2,377 | 1,176 |
| A count's p50, ms | 50, 50, 49 | 51, 53, 52 |
| The page's p50, ms | 75, 76, 76 | 70, 80, 71 |
| Members' p50, ms | 47, 46, 44 | 62, 50, 43 |
| An export's p50, ms | 43, 48, 39 | 54, 59, 63 |
| The slowest export, ms | 174, 185, 175 | 101, 140, 133 |
| The slowest query in 5 s under writes, ms | 245, 273, 234 | 224, 230, 220 |
| Cores meanwhile | 7.9, 8.8, 8.6 | 9.8, 9.7, 9.1 |
| Writes alone: p99, ms | 119, 118, 118 | 99, 98, 99 |
| Cores meanwhile | 3.5, 3.5, 3.2 | 4.1, 3.6, 3.8 |

Each form of list has only about 8 of the 150 queries, and a form's p99 is its slowest query. Every turn asked the same queries. None was refused, and each turn checked 39 answers on 500 patients and a chronic one.
Other tenants of the host took some CPU in the first and third turns of 0.3.0 and the second of `633ca0b1`.

## Against the first whole version

Today's `bench` drives `102c307` unchanged, and that answers all 44 kept-back shapes as counts. It has no page's request. Each turn checked 37 answers, and none was wrong or refused.
**At this small size, just after a restart, the first version was ahead of `633ca0b1` on most figures.** Its nodes restart in under a third of the time, and a count takes 0.6 of the CPU. Neither gap was profiled, and no larger or warmer cluster was compared.

| | `102c307` | `633ca0b1` |
| --- | --- | --- |
| A count's p50, ms | 65, 64, 68 | **75, 85, 68** |
| Its p99 | 337, 335, 360 | 299, 263, 271 |
| Its CPU | 620, 594, 591 | **1,005, 992, 873** |
| A write's p99 | 76, 73, 70 | **107, 108, 105** |
| Cores for writes | 11.3, 10.4, 10.2 | 6.0, 4.9, 4.4 |
| Loading, s | 10.4, 8.2, 8.2 | **11.1, 11.6, 8.9** |
| Restarting, s | 4.5, 4.7, 4.2 | **15.9, 16.3, 15.8** |

| More figures | `102c307` | `633ca0b1` |
| --- | --- | --- |
| A wide count's summaries, kB | 3,903 | 864 |
| The slowest count in 5 s under writes, ms | 637, 498, 424 | 358, 337, 258 |
| Cores meanwhile | 18.0, 16.8, 15.3 | 12.3, 11.8, 10.5 |
| A write's p50, ms | 42, 41, 39 | 45, 44, 42 |
| `up` of a new cluster, s | 4.1, 4.0, 3.8 | 6.5, 6.7, 5.4 |

This was a slower machine than the one that ran 0.3.0: the same load on the same commit took 8.9 to 11.6 s, against 6.4 to 7.1. Do not compare across the two tables.

## Every command at two sizes

`sizes.py` gained saved definitions, reports, coverage, counts by site, new members, near misses and withdrawals. An ATLAS definition with 2,000 concepts, which [once got no answer](timing-everything.md), took 0.45 s.

It found that `withdraw --erase` did not return in 45 minutes on `9b94e471`, nor in 24 or more at the larger size. That came after a restore, a retired site, a rebuilt ledger, and a withdrawal and undo of the same patients. All five sites stayed listed as erasing. At the usual size the count was right, and the one site's export that we read had none of the patients.
On `633ca0b1` the usual size stopped at the same command, until we ended it. The larger size ran out of time at the command `export`. On `9b94e471` that took 51 s, `verify` 36, `backup` 7.8, `up` 35, `rebuild-ledger` 14 and `withdraw` 2.1.

## Not measured

ATLAS definitions, and more than 75 million flat events, were not timed beside DuckDB on this release, for lack of time.

## The commands that had not finished

After the erasure was mended, `sizes.py` ran to its end at the usual size on `c3658867`, on a busy machine. `withdraw --erase` took 25 s. The Python and R packages were not installed, so their calls went untimed. One check failed, and was itself wrong: the list of withdrawals has an entry for the latest act.
At ten times the size, the last steps ran alone on `1c59151c`, with only the study's million people loaded. `withdraw` of 10,000 took 1.9 s, `--erase` 8.5, `layout` of 600 sites 1.4 and `bundle` 10.5. No run at that size has done every step.
