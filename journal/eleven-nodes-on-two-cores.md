# Eleven nodes on two cores

CI's fault run should pass on 2 cores, and [did not](stalls-of-writes.md#starved-machines). We looked for JVM options that would mend it, and found none. **The fault is open, and nothing was changed.**

All runs are of 0cb639dd on 24 virtual machines of 2 cores, with options side by side. Their speed varied about twofold, between machines and from minute to minute.
A sampler of threads' CPU took about 6% of the machine in the first 24 runs and 1 to 2% later. Every violation was of time or progress: no answer was wrong and no write lost.

## Where the cores go

Seed 181 keeps both cores busy for most of the run. Over the first four runs, a run took about 370 core-seconds, with a fifth of that in the kernel:

| | Core-seconds |
| --- | --- |
| The nodes' compilers, of which the sites' | 47, 36 |
| Commands (`up`, `load`, `status`), each a JVM | 47 |
| The nodes' main threads, which start them | 20 |
| Collectors | 10 |
| The checker | 17 |

The rest is spread thinly over queries, calls and replication. No function had 3% of a profile.

**We had suspected restarts, but most runs fail before that.** Of 80 failed runs, 71 had a violation in their first 65 s. Those that we read came as the load first met eleven cold JVMs, with no fault yet.
The gateways' logs then show further runs of a query without a site that is merely slow, which adds work. The second weak point is the restart of all six replicas, after which service took 47 to 131 s to return.

**The machine decides more than any option.** As a measure of its speed we took the CPU that the ledger's and gateways' main threads needed to start.
Under 4.5 s, 10 of 24 runs passed; up to 5.2 s, 7 of 27; and above that, none of 46.

## Options

Seed 181 with CI's arguments. The 15 runs that we stopped to start the next comparison are not among the finished; several were already slow.

| Options | Passed, of those finished | Stopped |
| --- | --- | --- |
| As they are | 4 of 14 | |
| No optimizing compiler: alone, or without huge pages, without cached profiles, or with a larger young generation | 1 of 16 | |
| No optimizing compiler, and no early compilation of the plumbing | 3 of 12 | 2 |
| No early compilation: alone, with a larger young generation, or with later compilation too | 0 of 12 | |
| Compilers at nice 10 | 0 of 4 | |
| A node's own threads at nice 5, below its collector and compilers, in several of those combinations | 3 of 13 | 5 |
| The same at nice 10, some with `SCHED_BATCH` or with compilers at nice 7 | 6 of 27 | 8 |

**Pauses are long, but were not the cause.** The one collecting thread competes with some forty others, so young collections stopped a node for up to 1.7 s.
Each run also had about 30 full collections, of up to 4.5 s, only to free machine code. `-XX:SweeperThreshold=90` removes those, and nice 10 roughly halved the young pauses on like machines.

The first results of that pair looked good, so we built it and ran it against the unchanged package, on seeds 2001 to 2012 at `--pace 0.2`.
It passed 2 of the 10 that finished, and the unchanged package 5 of 8. We suppose that commands and compilers then hold up the queries. The threshold was not tried alone.

## What is worth trying

- **Every process checks the signatures of Bouncy Castle's jars as it starts**, because the rehearsal puts the certificate authority in the start-up cache.
  With the certificates made in another process, `up --help` took 1.15 core-seconds against 1.43 (medians of 15). That change was in the pair's package above.
- Picocli's classes are not in the cache either, and are read from their jar by every command.
- A gateway could start fewer further runs while every site is slow.
