# Starting many JVMs on one machine

Every node is its own JVM. The demo starts 14 and should take under a minute on two cores; a 60-site rehearsal starts 185 and should fit 125 GB.

## The problem

The first demo took 9 s on 32 cores, but 81 core-seconds, although its nodes already ran without the optimizing compiler. Pinned to two cores it took 56 s,
45 of them before the last node had opened its ports. A node spent about 7 core-seconds before doing any work.

## Options

Medians over the 14 nodes of a new three-site cluster, 3 s after `up`, with the flags of a crowded machine (serial collector, 512 MiB heap).
CPU is the process's total and memory its proportional set size. One run each on a 32-core machine that other work was overloading, so read only the large differences.

| Start from | CPU, s | Memory, MB |
| --- | --- | --- |
| Jars alone | 7.2 | 165 |
| An ahead-of-time cache | 4.6 | 170 |
| The same, with `-XX:ArchiveRelocationMode=0` | 4.5 | 130 |
| The same, without replaying the cached profiles | 3.8 | 148 |

The cache took the demo from 77 to 53 core-seconds.

The wrong guess was that one cache mapped by all nodes would also save memory. It saved none: by default the JVM moves the cache to a random address
and patches its pointers, which makes those pages private to each process. Leaving it in place saves about 40 MB a node. The price is that class metadata is at a predictable address.

Not replaying profiles traded memory for CPU by about the noise, so the default stays.

## When to make the cache

Making it takes a rehearsal of every role and a dump: 32 s, against 13 s for the build itself.

- At the first `up`: that alone would miss the 15 s that `up` is allowed.
- At every build: it would triple the wait after each edit.
- Shipped in the package: a cache suits only the Java build that made it.

So a checkout makes it with its first build, and `halvern prepare` makes it on request. Everything works without it.

## Heaps

Dividing half of 125 GB among 185 nodes leaves a replica about 300 MB, but the largest site holds a tenth of the data. So each may grow to 512 MiB,
which adds up to more than half, on the bet that few do. They start at a quarter of that with the serial collector, which grows a heap only after a full collection.

## Sizes as first built

Half of a machine's memory is divided among the heaps, 1 : 4 : 8 for a replica, a ledger node and a gateway. A heap may grow to at least 512 MiB (a gateway's to 1 GiB), and at most 8 GiB (16 GiB).
By default a heap starts small, with the serial collector under 1.5 GiB and G1 from there. A replica that is given 640 MiB or more, or a gateway that is given 8 GiB or more, is taken to have that memory to itself.
Such a replica takes all of it at the start and uses the parallel collector, which shortens its pauses; from 1.5 GiB it starts with half and uses G1. Such a gateway starts with three quarters.
These five thresholds have since become [two sets of options](what-a-round-waits-for.md#each-change).
