# Warm-up and size on one machine

## The problem

The first comparisons of the new query path with 0.1 warmed the nodes up for 30 s, and the first with DuckDB ran at a quarter of the size for which the targets were set.
We did not know how much of those figures was the method. [Benchmarks](../docs/benchmarks.md#on-one-machine) has the final ones.

## How long 65 JVMs compile

Cores used by all compiler threads (`/proc/PID/task/*/stat`), in samples of about 15 s from the start of the warm-up, with 60 sites and 301 million events on 32 cores.
This is the first of three runs, which were alike. The first sample is above 32 because it includes the nodes' start.

| Sample | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `420f50c` | 29.5 | 7.9 | 3.1 | 1.7 | 1.4 | 1.3 | 1.2 | 1.2 |
| `0cb639dd` | 33.5 | 18.0 | 8.9 | 4.4 | 2.0 | 1.3 | 1.2 | 1.1 |

The new code compiles for longer, so a short warm-up counts against it. After 120 s both are at about one core, which is still near a tenth of what the timed queries use.

| Kept-back shapes, medians of three runs: 0.1, new | The mix's p99, ms | Everyday p50, ms | CPU a query, ms |
| --- | --- | --- | --- |
| 30 s of warm-up, `4c2dcc4`, 140 queries | 747, 382 | 42, 45 | 1,958, 1,437 |
| 120 s, `0cb639dd`, 200 queries | 771, 264 | 29, 29 | 1,744, 755 |

The code changed between the rows too, so only the change in 0.1's figures is the method's. On the ordinary shapes an everyday query's median is 3 to 5 ms above 0.1's,
and its CPU is 241 to 253 ms against 179 to 209. The gain is in wide queries and in the tail.

## Beside DuckDB

How many times better Halvern is in p50, p99 and CPU. Each row is one run.

| | Everyday | The mix |
| --- | --- | --- |
| `1d3fa9d`: 8 cores, 15 sites, 225 million events, 200 queries | 1.1, 3.2, 1.1 | 1.2, 4.0, 2.4 |
| `0cb639dd`: 32 cores, 60 sites, 905 million, 140 queries | 2.6, 2.4, 3.3 | 2.6, 11.5, 6.7 |
| [0.1](figures-of-the-first-release.md#against-duckdb) at that size, on its older and lighter shapes, 300 queries | 2.2, 3.2, 3.7 | 2.2, 7.2, 6.8 |

DuckDB's everyday CPU grew with the data, from 277 to 1,264 ms, and Halvern's only from 243 to 383. So the small run, on another kind of machine, was no guide to the large one.
The target allows an everyday query 126 ms of CPU. It already takes about 240 on a third of the data, which suggests that most of the cost is fixed.

## What failed

Loading DuckDB takes 5 minutes at this size. To save time we warmed the nodes up meanwhile, and the load had not ended after 14 minutes.
Our guess, not checked, is that the warm nodes and DuckDB's sort did not fit in 128 GB together. An earlier trial was cut off by its own time limit. Neither gave figures.
