# What a round waits for

## The problem

At full size a round trip is 40 ms, yet an everyday round took 120 to 140, and wide queries took 4 to 5 s on cores that were two thirds idle. [We had guesses](two-runs-at-full-size.md), and no trace.

So we built a model of a third of the size with the same shape for each machine: 20 sites of 3 replicas and 6 million patients on 10 machines of 6 cores, 2 gateways of 8, 40 ms, TLS, 20,000 queries an hour and 1,667 writes a second.
Gateways now record every call and merge in a flight recording, with the times that the replica reports, and `experiments/full-size/calls.py` splits the last call of each round.

| The last call of a light round, mean ms | All | Wire | Opening the version | Work, on idle cores | Waiting for cores |
| --- | --- | --- | --- | --- | --- |
| Before | 118 | 56 | 0.5 | 12 | 49 |
| After all below | 60 | 48 | 0.3 | 5 | 7 |

Waiting for the version, which we had suspected, was nothing. Nor was decoding the plan (4% of the calls' own threads), or sending it with each part: the largest plan is 68 kB.

## Each change

Every row is one run of the same 389 queries. The machines were virtual and lost 1 to 4 of their 88 cores to their hosts, and two runs of the same code differed by 15 ms at the median, so read only larger steps.

| | Everyday p50 | p99 | Mix p99 | Last light call | Of that, for cores |
| --- | --- | --- | --- | --- | --- |
| Start | 241 | 695 | 2,942 | 118 | 49 |
| A machine's nodes in one session (two runs) | 232, 247 | 659, 602 | 2,945, 3,234 | 121 | 51 |
| That, with heavy threads in `SCHED_IDLE` and compilers at nice 10 | 213 | 506 | 3,798 | 105 | 38 |
| One session, replicas dealt by machine, and parts in threes (less warm) | 229 | 614 | 3,699 | 134 | 57 |
| That, with heavy threads at nice 19 and compilers at 10 | 201 | 505 | 3,197 | 87 | 21 |
| That, with all the rest below, and faster reads, merges and writes (two runs) | 176, 172 | 357, 394 | 2,002, 2,151 | 62, 60 | 9, 7 |

The last step holds several changes and other work on the engine, which we had no time to run apart. In it, the model's threshold for a heavy query is a third of the product's, so that the same shapes are heavy as at full size.

**Priorities did not cross processes.** `up` gave each node a session, and Linux's autogroups divide cores between sessions before they look at nice. We took this for the whole cause, and mending it gained nothing by itself:
thirty heavy threads at nice 10 still weigh half as much as a light one on each core. It is the precondition for the next step. A node now has only its own process group.

**Nice 19 or `SCHED_IDLE`.** Each gained about 30 ms. We feared that a starved thread would hold up its process's safepoints for seconds. Under 100,000 queries an hour and a burst of 400, the longest wait for one was 345 ms with `SCHED_IDLE` and 257 with nice 19.
Nice 19 needs no code, and cannot be inherited by a thread that must not have it. The compilers stay at nice 0, since a cold node under load needs them most.
The fear came true elsewhere. With 49 nodes on 8 saturated cores, and the listing of totals at nice 19 too, 119 safepoints took over half a second to reach, and there were 140 elections against the first release's 32.
So totals are listed at the usual priority, and a node with a small heap, which is one of a crowd, has its heavy threads at nice 5.

**All light calls went to first replicas.** Two machines had 22 and 20% of that work, and two had none. `Placement` deals sites to the emptiest machine, and spreads only a site that is larger than a machine's share.
Worked out for the full size, with the busiest machine's load beside the mean:

| Parts | 1 | 2 | 4 | 8 or 16 | Replicas that prepare a wide query's selectors |
| --- | --- | --- | --- | --- | --- |
| Before | 3.4 | 2.0 | 1.7 | 1.3 | 3.0 |
| Dealt | 3.4 | 1.7 | 1.7 | 1.3 | 1.8 |

The largest site sets what is left, since two or four parts cannot be even over three replicas. Hence 1, 3, 6, 12 or 24 parts, which gives 1.1.
A replica that is never first stays cold. When a machine was killed, no everyday query took over 425 ms, so we did not add calls to warm it.

**The guess at a query's cost had the wrong shape.** It was linear in the events read. Against the core time that the sites really spent:

| Guessed, ms | 2 | 12 | 90 | 650 | 1,500 | 4,000 | 30,000 | 75,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Spent, about | 60 | 210 | 960 | 1,100 | 2,400 | 11,000 | 19,000 | 21,000 |

That is about a square root: rare events cost a cache miss each, and common ones are read in runs. Everyday queries had got one or two parts, and queries of 4 to 12 core-seconds ran as light ones.
A light round beside one of those waited 68 ms for cores, against 11 alone and 24 beside a heavy query. With the root, twelve bands of guesses were 0.9 to 3.4 times what was spent, and the constant has since been cut by a third.

**A little lag moved all of a wide query.** A replica or gateway that was 25 ms behind its siblings was avoided. The timelines showed all eight parts of a query on one gateway, taking 292 MB over one link, and on one replica of the second largest site.
The margin now grows with the work that avoiding it would pile on another. Parts also rank in their order at every node, so that the first are merged while the sites work on the last; before, they moved in step, and the phases added up.

**Listing totals took 1.1 to 1.8 of the sites' 27 cores**, and under 0.1 afterwards. Our first attempt made it worse: with one rule for site and gateway, small sites listed every minute, at about 4 s a time. A list now stands for up to ten minutes.

**Pauses.** A small replica's parallel collector stopped it for 10 to 20 ms every 3 s, and for 160 ms about every two minutes. With 60 sites, that is a long pause somewhere every two seconds. G1 now starts at 768 MiB.
The largest replica's pauses fell from 53 to 67 a minute to 23 to 29, once its whole heap was taken at the start. They last 20 to 30 ms either way.

**A sick machine still ends most rounds.** Later, one machine lost 1.5 of its 6 cores to its host. It was last in 60% of the light rounds, 15 to 20 ms behind the rest, and the everyday median rose to 197 and 204 ms.
We cut the lag at which a replica is passed over from 25 ms to 8. The median fell to 177 ms and the mix's p99 to 1,388, but less time was stolen in that run, and the machine that had fallen sick by then was still last in 53%. The simulation got slightly worse, so we took it back. A lag fades within a second, and it would take a slower measure, kept for each machine.

## The links

One connection carries 58 MB/s at 40 ms, with BBR or Cubic, and a fresh one needs a second round trip for 100 kB. Idleness cost nothing. Twenty connections bring a gateway 290 MB/s.
No part's reply was large enough for one connection to be the limit, so the sockets keep the system's buffers.
The window of replies was the limit. With 16 MB in place of 8, the 21 queries of over 100 MB took 1,506 ms on average against 1,657, and 17% of heavy calls were offered first against 36%. The default suits a link of a gigabit, and stays.

## Index dates

42 s of queries with index dates took 100 s, with the gateways nearly idle. The Java client interned every pseudonym, as Jackson does with the names of fields: 14 to 37 s for three million, against 2 to 3 without.
The run then took 57 s, but the everyday median was still 1,494 ms, of which 470 were the gateway's. With ZGC and a whole heap at the client it was 396 and 228, with stalls of many seconds behind the largest answers.
The client builds a tree of every answer, some 150 bytes a member. It would have to hand the index over as a stream.

## What is left

- **The floor of an everyday query is about 125 ms here**: 8 at the client, 15 for the snapshot, and two rounds of 50, before any merge. The hub's own round trip is 3 ms.
- **A cold network is slow for half a minute.** At 30,000 queries an hour, the everyday median was 5 s in the first five seconds, 0.9 s after 15 and 0.25 s after 35, and 17 to 46 of 584 queries were refused.
  Each replica compiles for some 20 core-seconds. A rehearsal of the real workload [was tried before](per-process-overheads.md), and costs too much at each install.
- **The widest queries are bound by cores and bytes together.** Their slowest rounds wait 170 ms for the sites' cores and 130 for the wire, and a merge then takes 300 to 1,000 ms.
