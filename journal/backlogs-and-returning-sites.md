# Backlogs, returning sites and bursts

Two failures of the [flow control](flow-control.md) had passed its simulation. Eight of 20 checker seeds refused queries that were due an answer, and at full size 397 of a burst of 400 ran out of time.

## Refusals as sites came back

We listed every answer within a few seconds of each refusal, in the records of twelve failed seeds. The refused queries had neighbours that got an incomplete answer at the same moment, so an answer was usually in hand.

| Cause | Evidence | Change |
| --- | --- | --- |
| A busy network named no site unless it had been out for over half of the query's time. A returning site makes the network look busy: the wait for its version, and its cold replies, counted as load. | Seed 506: queries of 9 s whose site returned after 3.3 s were refused, and their neighbours were not. | `Health` remembers a failure for 5 s. A site that failed during a query, or just before, may be named. A round that met a failure reports no load. |
| A site that returned just before a query shows signs of work, so nothing started an answer without it. | By reading; in 506 the backlog took 6 s. | For those 5 s, a call of 0.75 s counts as a stall. |
| A part's stall was read from its newest attempt, and a stalled part is at once given to another gateway. So the stall vanished for a second. | By reading, for 908, where a second site paused. | Any attempt's word counts, and later runs take 0.75 s to stall. |
| Queries that only waited for a site held the places. | Up to 0.9 s in the queue, of 4. | They give their place up. |
| After a gap at the ledger, queries of 4 s queued behind those of 9. | 930 | The one that is short of time goes first. |

With those, five of the six old seeds that we ran passed, and in the next independent batch all twelve did. But 922 on a slow machine, and 4 of 19 other seeds, failed in a new way, **which our fix had made possible**.
Waiting queries gave up their places without limit, so about 100 of them called the stalled site every second, and all fell on it as it returned. Runs that needed only healthy sites then took over 3 s.

| Option | Outcome |
| --- | --- |
| Lower the priority of a run that has stalled | Not built. On small data the cost is in calls and compilers, which no priority reaches. |
| Only 32 parts at a gateway go on for a fuller answer; the rest stop their runs, and try again when there is room | Chosen. It is one counter. Under that pressure, a query may keep its incomplete answer though the site returned in time. |
| Requests for a down replica share its ping | Also chosen. Each had called all three replicas up to eight times a second. |

The same backlog raised the sign of overload, and newcomers were refused after 0.7 s while the queue was draining. Now the queue must also have grown.

After that, on c040a81a, 18 of 18 new seeds passed, and 6 of 8 repeated ones. **Two still fail**, both on saturated machines, where even a snapshot took 0.1 to 0.5 s:

- In 1036, at about 35 queries a second, three of 4 s ran out of time soon after a site returned.
- In 1027, one gateway did all the work after a gap at the ledger, and its median query took 2 s. No query was refused.

### Those two, traced

We repeated both episodes on five machines of 4 cores, and logged every attempt, merge and admission. **The machines differed more than any build did.** One episode on c040a81a passed at a load of 4.9 a core,
and refused 303 and 435 queries at 7.1 and 10.0. So we compared options within a run, by a coin or by turns of 5 s. These runs were more loaded than the failed seeds, at 2.5 to 3.6.

| Finding | Evidence | Change |
| --- | --- | --- |
| A site's 5 s as a returning one began with its first replica. | In 1036 the last replica caught up 9 s later. The refused queries came 4.4 to 5.8 s after the first, and by the log two of them had no run without the site. | It is 15 s while a replica is still down. Only simulated. |
| The run without the site waits behind all older work. | The third began after 1.1 s and had not ended 2.7 s later. Traced calls and merges spent much of their time waiting for cores. | A query's first such run ranks 5 s earlier. By a coin, 337 of 528 finished against 251 of 548, and 27% took over 1.5 s against 38%. If all go first, each gains less. |
| **Tiny merges queue for cores that other processes hold.** A slice thread keeps its turn while the system runs something else, and a merge hands over about ten times. | Merges of 2 ms of CPU waited 0.3 to 2 s, while all slice threads had a tenth of a core. In 1027 one gateway merged everything. | None yet, so **1027 is not mended**. |

For the last we built two options, and took turns with them on three machines. The figures are each machine's milliseconds for a part:

| Scheduler | Median wait for cores | Median merge | 90th percentile |
| --- | --- | --- | --- |
| As it is | 132, 92, 34 | 400, 360, 146 | 2,034, 2,447, 1,033 |
| Wakes threads outside its lock, which a microbenchmark showed to be contended | 213, 196, 56 | 649, 564, 238 | 2,153, 1,959, 1,918 |
| That, and a cheap query's caller runs a batch itself for up to 5 ms | 0, 1, 0 | 163, 211, 95 | 1,641, 1,846, 809 |

The turns had a fixed order, so each inherited the last one's backlog. The lock is not the cause. Running inline about halves the median, and is the next thing to build; it changes every small query's path, and the figures for this release had been taken.
It does little for the tail, since cold JVMs take most of the machine: about half a core each.

- **Not the cause:** parts sent to the silent gateway, since 1027 stayed slow long after it was passed over; or low-priority threads, since none of its queries is costed as heavy.
- **Seen, and left:** the discounts let about twice the limit run. And a gateway that loses one hedge is avoided for seconds, so under load the other merges every part.

### A reset is no outage

In 1105 and 1118, on unsaturated machines, the connections to all replicas of a healthy site were reset, and the site was named missing. The first failure marked a node down, and only an answer cleared that.
In 1118 that took over 6 s; we infer that the next dial hung in its handshake, and a node that is down gets no second dial. Now a node is down only once a call fails that was sent after the first failure. A dead node refuses that at once.

## The burst

A model on twelve machines reproduced it: 14 sites of three replicas on 24 cores, four gateways of 2 cores, most of 2 million patients, 40 ms and TLS. Its load was cut short, so **its answers were not checked**.
Its gateways are weak, and most wide queries cost too little there to count as heavy. Each row is one run.

| Limit on running queries | Burst | Everyday answered | Ran out of time |
| --- | --- | --- | --- |
| Rises by the clock unless a long wait is reported, as at full size | 400, nodes restarted minutes before | 11 of 320 | 373 |
| | 400 again | 207 of 320 | 74 |
| | 800 | 201 of 641 | 250 |
| A congestion window; the same sites, and colder gateways | 400, the second | 252 of 320 | 21 |
| | 800 | 386 of 641 | 55 |
| The window, with the engine of an hour later | 400, twice | 287 and 272 of 320 | 0 and 2 |

**The cause is that cold or starved nodes end no round for seconds.** No wait is reported, so the limit grew until every query had started. Hosts then had 2,300 to 4,700 threads, and all queries shared the cores until all missed.
The simulation's first rounds always ended within 0.2 s. With sites that are silent for 1.5 s and four times slower for 3, it shows the same: 56 of 100 queries run out of time, against 10 with the window. That is now a test.

Raising the limit only on news, the fix that had been made by reading, also ends that runaway in the simulation: 1 and 6 run out of time, against 10 and 13. That version also made fewer parts, so the two are not alike, and **the window is not shown to be better**.
We chose it because any idle merge counted as news, because it can fall below its start, which a small network needs, and because it has no timer.

The first burst on a new gateway of 2 cores took 16 to 30 s in every version, and the client gave gateways up as silent. We suspect 100 TLS handshakes each in cold code, and did not trace it.

## Overload

| Change | Setting | Before | After |
| --- | --- | --- | --- |
| A query's cost delays it by up to 60 s at the nodes, not 8. In an overload every wide query grew old enough to go first. | Simulated with the costs of full size, 100,000 an hour: everyday p99; everyday refused | 4,782 ms; 23 | 1,637 ms; 2 |
| The clients take `overloaded` as final. They had asked gateway after gateway, with ever less time. | The model, 100,000 an hour: ran out of time; median time to a wide query's refusal | 46; 8.9 s | 11; 0.8 s |
| A heavy round may bring half a window unasked while the window is empty | Simulated, 20,000 an hour: median wide query, usual and harsh | 438, 739 ms | 361, 628 ms |

The first costs 4 to 12% of the useful work, since the costliest queries now start and starve. The second refuses 24 of 556 everyday queries where the retries had got all but one through, at a median of 2.1 s against 1.4.
At 300,000 an hour the model answered 43 queries a second, nearly all everyday ones, against 24 at 100,000. The median refusal took 0.9 s, but those of the first seconds took up to 8.9.

## Failures on the model

At 20,000 an hour, one run each:

| Setting | Everyday p50, p99 | Slowest wide | Not answered |
| --- | --- | --- | --- |
| A gateway killed and restarted, another paused | 171, 837 ms | 4.5 s | 0 of 417 |
| The smallest site down | 172, 367 ms | 1.2 s | 0 of 139; all incomplete |
| Every site 540 ms away, from 10 s before | 2,983, 6,463 ms | | 7 of 33 wide ones ran out of time, and one named 13 sites as missing |

The last is harsher than the one far site of the target, which six hosts cannot model. It also took twice the CPU, and we did not find out why.

## Tried, with no clear gain

All in the simulation, where about 30 of 139 wide queries start and then run out of time at 100,000 an hour. **None of these stopped that.**

| Rule | Outcome |
| --- | --- |
| A limit each for light and heavy queries | 30 against 31 |
| Late queries go last, or do not start beside others | 30 against 31; in one cold burst, 56 everyday refusals against 20 |
| Halve the limit when a query runs out of time | 30 against 29 |
| Predict the time from the cost, by least squares over recent queries, and refuse at once | 27 to 32 against 32. The guess of cost is too rough. |
| A costlier query counts as much as the newcomer | 19 to 28, but three times the everyday refusals |

## Wrong guesses

- **That the simulation's costs were too low.** They were, by four, but with the right ones the burst still did not collapse.
- **That Linux ignoring priorities between processes was the cause.** It did ignore them, but a model of that did not collapse either.
- **That a failed site's waits should count as none.** When every site had just restarted, that hid all load.

## The restarted gateway

It now refuses at once if it lacks more names than it could copy in a small part of the query's time. The copy was bound by look-ups in one table: 33 million names of 18 million patients took 37.7 s on a busy machine.
With a table for each range, filled on 8 cores, they took 8.5 s. The ledger also reads the next pages meanwhile. The whole copy was not timed at full size.
