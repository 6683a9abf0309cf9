# What the compilers did at a start

## The problem

On one machine, just after a restart, a count took [more CPU than in either earlier release](figures-of-the-fourth-release.md), and the restart took 15 s against the first version's 4.5. We had guessed that there was simply more code to compile, and that the start-up cache lacked the warm-up's classes. **Neither was the main cause.**

A profile with native frames showed a replica's *plain* compiler using 6.7 core-seconds of a start, more than the optimizing one. Only a third of that compiled anything. 63% was `CompilationPolicy::select_task`, and 42% was `MethodMatcher::matches`.

We had given 21 packages [thresholds of their own](per-process-overheads.md), by `CompileCommand=CompileThresholdScaling`. The JVM does not keep the answer. To pick the next method it goes over the whole queue, and matches the patterns against names with `strstr`. The lower thresholds made that queue long. It matches them again whenever a counter overflows, which was 26% of the warm-up's thread, and 37% of the threads that open segments and first read them.
That earlier entry blamed the doubled CPU of a start on compiling more, and so narrowed the option to a list of packages, which added this cost.

## Options

Three sites, a gateway and a ledger node with 7.6 million events, on 8 cores of a busy machine. Core-seconds of all five, one run each. The queries are the mix, one at a time.

| Thresholds | Until serving | The first 150 queries | The next 400 | 400 more | Of those, the sites without their compilers |
| --- | --- | --- | --- | --- | --- |
| A tenth, for 21 packages | 81 | 75 | 64 | 37 | 10.4 |
| The JVM's own | 49 | 53 | 57 | 36 | 12.0 |
| **The optimizing compiler's at a tenth, for all code** | 46 | 56 | 69 | 40 | 11.0 |
| That, without the cache's profiles | 51 | 59 | | | |
| Both compilers' at a tenth, for all code | 63 | 86 | 76 | 42 | 10.0 |

Two more runs of the chosen row took 48 and 45 to start, and 59 and 51 for the first queries.
The JVM's own thresholds are cheapest over these 950 queries. But a replica lives for weeks, and of 180 each sees few calls, so we chose the row that reaches optimized code sooner. The ledger gained little from it for three times the compiling, and keeps the JVM's own.

| Also tried, on the chosen row | Until serving | The first 150 |
| --- | --- | --- |
| The start-up cache's rehearsal also runs each node's warm-up | 52, 45 | 55, 52 |
| That, with the plain compiler's thresholds 2.5 to 5 times higher | 49 | 50 |

Neither is outside the noise, so neither was kept. The first is `experiments/fixed-cost/rehearsed-warm-up.patch`.
