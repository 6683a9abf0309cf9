# One flow control

## The problem

Release 0.1.0 steered a query with 92 constants in 3,750 lines: three kinds of second attempt, about ten tests of "busy", and four polling loops. Each had been added for one benchmark miss, and
[none had been measured apart](bursts-and-priorities.md). The new engine made most of that pointless, since a query is now some independent parts that any gateway can merge.

## The design

Everything that decides is in `gateway.flow`. It is driven by events, on a clock and a random source that it is given. The numbers are in `FlowSettings`.

| Piece | Taken from | Replaces |
| --- | --- | --- |
| `Load`: how long calls waited beyond their work and the fastest round trip | Delay-based congestion control | The tests of "busy" |
| `Admission`: one queue by arrival and cost, under a limit that follows the load; short waits once the queue has stayed long | Adaptive concurrency limits; CoDel as it is used for request queues | Lanes, surges, the throughput estimate |
| `ReplyWindow`: a replica offers a large reply, and the gateway accepts by priority | Homa's grants | A window that guessed replies' sizes from requests |
| `Hedger`, for calls and parts alike | Hedged requests with a budget | Three mechanisms |
| Replicas say that they are working; parts say which sites stall them, when that changes | | A map of waits, polled through five layers |

Events are handled under one lock by the thread that brings them, and sending is done after the lock is released. A thread of its own would have cost a wake-up for each reply, and made one core encrypt every call.
That was reasoned out, not built. So was pacing requests at the link's rate, which needs the rate and the replies' sizes, and knows neither.

The number of parts is the square root of the query's cost over that of one part's calls. Time falls as 1/k and calls rise as k, so everyday queries get 4 and wide ones 16 or 32.

## The simulation

`FlowSimulationTest` runs that code on a model of the full-size layout: 8 gateways with links of 135 MB/s, 180 replicas on 28 machines of 6 cores, 40 ms, and pauses for garbage. Matching is replaced by its cost.
Everyday queries take 5 to 40 MB and 0.5 to 1 core-second. Wide ones take 25 to 470 MB and 3.5 to 29, or in the *harsh* mix 100 to 1,000 MB and 10 to 60. Guesses of cost are off by a factor of 1.8 (one standard deviation).
**It has no TCP**, so no slow start and no loss. These are a model's figures, from about 165 queries a row, and a p99 is the second slowest.

| Setting, seeds 1, 2, 3 | Everyday p99, ms | Slowest wide, ms | Refused |
| --- | --- | --- | --- |
| Usual, 20,000 an hour (everyday p50 160, 168, 159) | 287, 279, 311 | 761, 818, 779 | 0 |
| Harsh | 342, 420, 426 | 1,650, 1,440, 1,933 | 0 |
| A machine killed, another paused | 450, 314, 320 | 1,996, 852, 819 | 0 |
| Gateways killed, paused and cut off | 468, 434, 421 | 1,160, 960, 1,058 | 0 |
| Three machines 500 ms away | 1,694, 1,703, 1,678 | 2,837, 2,351, 3,443 | 0 |
| A site down | 295, 302, 297 | 745, 790, 888 | 0 |
| 100,000 an hour (seed 1) | 512 | 1,682 | 0 |
| 400 at once | 5,460, 4,561, 4,927 | 7,894, 8,638, 8,831 | 0, 1, 10 wide |

In the burst the everyday replies alone fill the links for about 3 s, and all replies for over 7. Only fewer bytes will meet 3 s, or fit a burst with 87 wide queries into the limit.
At 450,000 an hour, once the overload has been recognized, 87 queries a second are answered, with 1,195 MB/s of the 1,350 that the links allow, and the rest are refused within 1 s. Before that, for several seconds, refusals come late.

## What each rule gains by itself

Each row is seed 1 with one rule taken out.

| Without | Setting | With | Without |
| --- | --- | --- | --- |
| Parts | Usual: everyday p50, p99; slowest wide | 160, 287; 761 ms | 243, 1,087; 4,386 |
| Offers and the window | Harsh: everyday p99; slowest wide | 342; 1,650 ms | 667; 1,101 |
| A costlier query counting for less against the limit | Harsh: everyday p99 | 342 ms | 920 |
| Cheaper queries that came later not counting | A wide query beside 120 clients in a loop | 6.9 s | refused |
| Ranking by cost | Burst: slowest everyday; refused | 5,614 ms; 0 | 7,474; 1 |
| Raising the cost after a round | Giants that look cheap: everyday p99 | 462 ms | 639 |
| Spreading a large site's parts | Harsh: everyday p99 | 342 ms | 420 |
| Hedging stragglers | Replicas fail; gateways fail: everyday p99 | 450; 468 ms | 954; 1,820 |
| Hedging silent nodes outside the budget | Every first replica hangs: refused | 0 | 3 of 55 |
| Avoiding nodes that lag | The same: everyday p50 | 445 ms | 1,819 |
| Avoiding far replicas | A far site: slowest wide | 2,837 ms | 3,926 |
| A limit that rises | A site hangs: refused | 0 | 34 of 164 |
| Short waits in an overload (an earlier version) | Three times too much: answered in 10 s | 598 | 29 |
| Signs of work | One site has too much to do | refused | that site is blamed |
| Tokens with fewer going first | A flood from another token | under 1 s | over 1 s |

## What we got wrong

**The round trip hid the queue.** Load was first measured beyond a smoothed round trip. Pings wait on the same link as replies, so in an overload the round trip grew, the load seemed to vanish and the limit rose.
Queries then started and missed their deadline, and a little over capacity only half of the links' bytes were of use. It is now measured from the fastest round trip, as LEDBAT does.

**Gateways told each other which sites they could not hear,** so that a cut-off one would get no parts. Taking that out changed no figure, so it went.

**A starved site looked stalled.** On a real cluster that had just started, on a machine at a load average near 90, a burst of 400 had 227 refusals and one incomplete answer, with every site healthy.
Now, while the load is high, an answer may lack only sites that are still down or stalling at the deadline. The next two bursts, on warm nodes, were all answered within 6.4 s.

**A test that could not fail.** The first "too costly" query passed without signs of work, because the gateways could not have finished it either. Only taking the rule out showed that.

**Tried, with no clear gain:** counting light replies against the window (burst 5,707 to 5,320 ms, but the slowest harsh query 1,508 to 2,151); an allowance of unasked bytes that falls smoothly with cost; ranking from arrival instead of admission;
0.6 or 1.6 times as many parts. A window of 12 MB gave a harsh everyday p99 of 483 ms against 373 at 8 MB. Real TCP may need the larger one.

**No further connections to a far site.** Its parts are spread over its replicas, and a gateway has at most four parts of a query, so nearly each has a connection to itself already. This is not measured.

## The fixed cost

Sixty sites of one replica on one busy machine (load average near 70), 30,000 patients, everyday queries one at a time, about 115 calls each. CPU in ms a query, one run:

| Queries after a start | Sites' compilers | Sites' query, slice and socket threads | Gateways | Ledger |
| --- | --- | --- | --- | --- |
| 1 to 400 | 632 | 196 | 89 | 22 |
| 401 to 800 | 153 | 111 | 55 | 21 |
| 801 to 1,200 | 46 | 114 | 51 | 21 |

So a call still costs a site about 1 ms with its matching, against an aim of 0.15. The profile is flat: reading the plan 14%, probes 8%, opening the version 8%, and envelopes, sockets and the scheduler about a tenth.
Each replica compiles for about 5 core-seconds in all. Warming up before serving would move that to the start, and was not built: one at a time, the first 400 queries were no slower than later ones. The cold burst above is what it would mend.

At a gateway of 32 cores, a fifth of the samples were cores being woken for batches of 256 tiny slices. Such a batch now starts on its own thread, and wakes another core only if what is left repays that.
That showed no gain: the slice threads took 19 ms a query before and after, in runs that also differed in the engine's commit and the window.

## The rules as built

The limit, and when a site is named, have since changed: see [backlogs and returning sites](backlogs-and-returning-sites.md).

Cheap queries overtake costly ones at the gateway's queue, on every node's cores and on the links. A query's cost is guessed from how many events its codes have,
and raised if its first rounds show more. It gives way to cheaper queries that come within about its cost in core time, and never for more than 8 s.

- **Parts.** A query is split into more parts the more it costs, and all gateways merge them.
- **The queue.** Each gateway runs 32 parts' worth of its own queries, and more while nothing waits over 0.1 s for cores or links. A far or stalled site makes nothing wait.
- **Among tokens,** a free place goes to the one with the fewest. One token can fill three quarters of the queue.
- **Links.** A replica offers a large reply before it sends it, and a gateway lets 8 MB come at a time.
- **Memory.** Queries may hold half of a gateway's heap and a quarter of a replica's. Large ones leave a quarter of that to the small.
- **Slow nodes.** A call or a part that is far behind the others of its query, or whose node falls silent, is sent to another node too.

| refusal | when |
| --- | --- |
| 503 `overloaded` | The queue is full, or no place came in 85% of `timeoutMs`. Once the queue has kept a query for half of its limit and 4 s, newcomers wait only 8% of theirs, until the overload ends. |
| 503 `out_of_time` | It did not finish. A site that is still working on it is never named as missing. |
| 413 `too_costly` | One of its parts needs more memory than the gateway has, or over 64 MB from one site in one round. |

| the site | the answer comes |
| --- | --- |
| has one replica that works | complete; slow, paused and dead replicas are passed over |
| is slow, but answers in time | complete, when it has answered |
| is *down*: each replica refuses connections, says that it cannot serve, or has been silent for 5 s | incomplete, as soon as the other sites are done and one more attempt to reach it has failed (at most 0.7 s) |
| is not down, but shows no sign of work for a quarter of `timeoutMs` (at least 0.75 s), and does not answer in time | incomplete, at `timeoutMs` |
| was retired after the snapshot, or has lost its version for good | incomplete, as soon as the other sites are done |

| metric of the query path | counts |
| --- | --- |
| `halvern_gateway_queries_seconds{outcome}` | Queries and their time: `complete`, `incomplete` or `refused`. |
| `halvern_gateway_queries_running{lane}`, `…_waiting{lane}` | Queries that run and wait. `heavy` ones are expected to cost 4 core-seconds or more, and the rest are `light`. |
| `halvern_gateway_sites_wait_seconds` | How long work has just waited for cores and links. Above 0.1, no more queries are let in. |
| `halvern_gateway_query_memory_bytes` | Heap that queries are reckoned to hold. |
| `halvern_gateway_site_calls_total{reason}` | Calls to sites: `first`, a `retry` after a failure, or a hedge for `silence` or a `straggler`. |
| `halvern_gateway_parts_total{reason}` | Parts given to a gateway, for the same reasons. |
| `halvern_gateway_remote_shares_total{outcome}` | Parts given to other gateways: `merged` there, or else `reassigned`. |
| `halvern_site_query_calls_total`, `…_core_seconds_total`, `…_backlog` | A replica's calls, the core time they took, and how many it holds now. |

## The burst that the simulation missed

At full size on b74756b, 397 of 400 queries sent at once ran out of time, where 420f50c had answered nearly every everyday one. Only 3 ended, and the sites were busy throughout.
By reading: a wait is reported when its round ends, so the first second of a burst reported nothing, and the limit rose by a quarter every 100 ms until all had started.
It now rises only after a report of a low wait. The simulated scenarios did not show the fault, and pass with the change.
