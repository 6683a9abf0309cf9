# Where an everyday query's time goes

## The problem

At full size an everyday count took 232 ms in release 0.3.0, against about 90 for the barrier and two round trips. With the mix of forms, 62237b90 took 291 ms for a count and 395 for the page's request.

## The account

It is from that run: 60 sites, 40 ms, 20,000 queries an hour and 5,000 writes a second. The hosts took 10 cores from the virtual machines. The gateways' recordings give each query's last part, and the last call of each of its rounds.
These are means of the light queries with two rounds and under 3 core-seconds at the sites. Only 34 of 427 met no query of over 5.

| ms | Alone | Beside a wider query |
| --- | --- | --- |
| The client, its round trip of 3 ms, and writing the answer (median of all) | 15 | 15 |
| The barrier: two such round trips and a sync (median of all) | 12 | 12 |
| Handing the part to its gateway, and its first requests | 7 | 9 |
| Two round trips | 80 | 80 |
| More on the wire: pauses for garbage, transfer, and threads that wait to read or write | 38 | 44 |
| The last calls' work | 9 | 18 |
| Their wait for cores | 20 | 57 |
| Last calls that began late, nearly all of them hedges | 11 | 36 |
| Two merges | 24 | 43 |
| Sum, without parsing and planning | 216 | 314 |

A typical call is nothing like the last: 41.5 ms on the wire, 0.8 of work and 0.9 of waiting. **A round is as slow as the worst of 360 calls.** The three machines that lost most to their hosts ended 38% of the rounds. A replica pauses for 11 ms about once a second, so most rounds meet a pause too.
Such a query took 490 ms between its first and last part, in place of 310, if it was taken for heavy.

We suspected the notes. They were 3% of the samples on requests' threads, and under 0.1% of a gateway's. We also took a gap of 25 ms between the starts of parts for a delay. It was the machines' clocks.

## The changes

**Heavy threads offer their cores.** Linux lets a thread at nice 19 finish its time slice, and a light call passes through several threads. `experiments/fixed-cost/wakeups.c` times 12 such calls beside 24 heavy threads on 6 cores of a busy machine, twice each:

| Heavy threads | Median round, ms | p90 |
| --- | --- | --- |
| None | 7.5, 4.7 | 10.6, 5.6 |
| At nice 19 | 6.8, 8.3 | 10.7, 11.5 |
| In `SCHED_IDLE` | 5.0, 5.1 | 8.6, 7.9 |
| **At nice 19, yielding every 0.3 ms** | 4.5, 4.9 | 5.5, 5.4 |

Yielding needs no native call, and no other thread can inherit it. A node does it every 0.5 ms, and only within a second of light work. The two kinds of thread also no longer share a lock.

**A machine that is always a little late is passed over** for small calls (`HostLag`). The lag of a replica fades within a second, which was too quick to see that.

**Fewer everyday queries are heavy, and they have fewer parts.** See [the burst](a-recorded-burst.md).

**The window of replies grows.** Gateways' links often stood at 160 MB/s, which is 8 MB a round trip, though they carry twice that. In the simulation, with links of 400 MB/s, the wide p99 of the harsh mix fell from 1,668 to 1,328 ms, and the everyday p99 rose from 336 to 349. With 135 MB/s nothing changed. At first any prompt reply widened it, also on a slow link, and `usualTraffic` failed. Now only the reply that filled it does.
That test is unchanged, and passes with 263 ms against 300. That is its seed's luck still: 24 other seeds give 335. Hedging after 10 ms in place of 25, checked twice as often, gave 319, and was not worth the further calls.

## The compilers

A count's CPU on 12 sites had risen from 264 to 314 ms. We did not compare those two builds, but in so short a run most of it is compiling, which grows with the code. These are core-ms a query on 12 sites with 60,000 patients, one run each on a busy machine:

| Queries after a start | All | Of that, compilers | With plans, caches, streams and calls never optimized |
| --- | --- | --- | --- |
| 1 to 500 | 772 | 460 | 630 |
| 501 to 1,000 | 171 | 50 | 186 |
| 1,001 to 1,500 | 124 | 23 | 150 |

The last column loses after about 3,500 queries, so the options stay.

## Not built

- **One round.** Sites would have to send summaries of patients before the gateway knows that they matter, which shows it more.
- **Round 1 beside the barrier.** Under live writes the last snapshot is never the next, and the gain is 12 ms at most.
