# What each process costs

## The problem

A site hears about three calls a query, and each of 60 or 180 JVMs compiles the same code for itself. Adding up CPU time by kind of thread (`/proc/PID/task/*/schedstat`)
showed that in a site's first 600 everyday queries its compiler used more than twice the CPU of its matching.

## Options

Four sites of one replica with 30 million events, four batches of 600 everyday queries one at a time. The four clusters ran side by side, once, on a machine at a load
average near 40. Figures are CPU seconds over the four sites.

| JVM options | Compiler, first batch | Compiler, all four | Query threads, fourth batch |
| --- | --- | --- | --- |
| Defaults | 30.6 | 43.7 | 7.4 |
| No optimizing compiler | 1.5 | 2.2 | 11.3 |
| **Less inlining** | 12.3 | 18.5 | 7.8 |
| Transparent huge pages | 36.2 | 48.4 | 7.0 |

On three batches of 150 heavy and adversarial queries, less inlining took the first batch's compiling from 33.7 to 17.1 s, and the third batch's matching from 23.1 to 24.5 s.

## The choice

Going without the optimizing compiler wins over these 2,400 queries, but makes matching half as dear again for ever, and matching is the part that grows with the data.
Less inlining saves over half of the compiling for about 5%. It is used where nodes have fewer than two cores each; with cores to spare, compiling delays nobody.

Huge pages gained 5 to 8% in the later batches, which is near the noise. They round memory up, so only heaps from 1.5 GiB get them.

## What was left

- **Idle CPU** had looked like 3 cores for 185 processes. On a quiet machine it is 0.01 cores a process with one replica, spread over a dozen timers with none above an eighth.
  That is some 40 of an everyday query's 650 ms, so no timer was slowed.
- **The ledger's commit** for each query wakes its Raft threads over 50 times, and took about 15 ms of CPU on the busy machine. It also carries the audit record, so a read cannot replace it.
- **A rehearsal with the whole workload**, for better cached profiles, was not tried.

None of this reaches the targets against DuckDB ([figures](../docs/one-machine-figures.md)). They allow an everyday query 110 ms of CPU over 905 million events, and matching alone takes about 450.
The expectation, from 1.3 core-seconds for one query at 299 million events, had been a far slower DuckDB. With the best of four SQL generators it takes 1.1 at three times the data.
