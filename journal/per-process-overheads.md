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

Huge pages gained 5 to 8% in the later batches, which is near the noise, so at first only large heaps got them.

## Again, on a quiet machine

`experiments/fixed-cost/run serial`: 60 sites of one replica, freshly started, then 500 everyday queries after 25 or 30 s of warm-up. CPU of all nodes in ms a query, one run each.
The smaller network ran on 13 cores beside two other clusters, and the larger alone on 32, on a later commit.

| Added to "less inlining" | 50 million events | 600 million events |
| --- | --- | --- |
| Nothing | 284, and again 279 | 501 |
| **Huge pages** | 264 | 464 |
| No optimizing compiler | 224 | |
| The same, with huge pages | 197 | 634 |
| Still less inlining, no unrolling | 244 | |
| The same, with huge pages | | 495 |
| Less profiling of branches | 252 | |
| Still less inlining, less profiling, huge pages | | 495 |
| Still less inlining, huge pages, no ahead-of-time cache | | 526 |
| The optimizing compiler only for matching and storage | 254 | |
| Its thresholds six times higher | 269 | |
| The optimizing compiler alone | 402 | |
| Cached profiles not replayed | 310 | |
| A young generation of 8 MB | 283 | |

We had hoped that the small network would show the fixed cost alone. It misleads: the options that saved most there made matching dearer, and lost at the larger size.
Only huge pages won at both. They cost a site about 5 MB, far less than feared, so every node has them.

Of the 284 ms run's threads, the sites' query threads had 139 ms, their compilers 63, their socket readers 20 and their timers about 25; the gateways had 42 and the ledger 21.
(Counted by thread, the sum includes idle time around the run.) On 10 million events, a third of a query thread's time was matching, a fifth making the plan, and a tenth each
opening the version and writing the reply. The hand-off from the reading thread is some 4% of a site's CPU, which is not worth holding up pings for.

## What was left

- **Idle CPU** had looked like 3 cores for 185 processes. On a quiet machine it is 0.01 cores a process with one replica, spread over a dozen timers with none above an eighth.
  That is some 40 of an everyday query's 650 ms, so no timer was slowed.
- **The ledger's commit** for each query wakes its Raft threads over 50 times, and took about 15 ms of CPU on the busy machine. It also carries the audit record, so a read cannot replace it.
- **A rehearsal with the whole workload**, for better cached profiles, has not been measured.

None of this reaches the targets against DuckDB ([figures](../docs/one-machine-figures.md)). In the first comparison they allowed an everyday query 110 ms of CPU over 905 million events, and matching alone took about 450; in the second, 138 and about 320.
The expectation, from 1.3 core-seconds for one query at 299 million events, had been a far slower DuckDB. With the best of four SQL generators it takes 1.1 to 1.4 at three times the data.
