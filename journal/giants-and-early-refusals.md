# Giants, and refusing early

All figures are from the flow simulation, with 60 sites, 31 machines, 6 gateways and query costs as measured at 669f24e8. No real burst was recorded.

## Wide queries waited for a giant

Every query of over 9.2 core-seconds had the longest delay, 8 s. So wide queries ran in the order of arrival. A run has 20,000 queries an hour, and four giants of 600 core-seconds that are guessed at 40.

| Rank | Seeds | Other wide p50, p90, ms | Everyday p99 | Giant | Refused in a run |
| --- | --- | --- | --- | --- | --- |
| As it was | 8 | 930, 4,645 | 1,166 | 5,773 | 0 |
| No cap: a tenth of the cost beyond 4 core-s | 4 | 492, 675 | 408 | 6,471 | 1.5 |
| 8 s × cost / (cost + 8) | 4 | 529, 2,081 | 441 | 5,665 | 0 |
| On cores only: 8 s × cost / (cost + 80) | 4 | 532, 939 | 469 | 6,101 | 0.3 |
| On cores only: a tenth of the cost beyond 60 core-s is added, up to 2 s | 8 | 620, 2,503 | 422 | 5,751 | 0 |
| **The same, up to 4 s** | 8 | 487, 1,234 | 422 | 6,157 | 0.1 |
| The same, up to 8 s | 8 | 478, 997 | 410 | 6,651 | 0.6 |

The longer a giant gives way, the more often a query is refused. We took most of the gain for one refusal in eight runs.

We first took the fourth row, and `usualTraffic` failed with 318 ms against its 300. Over 24 other seeds that p99 averaged 330 with the change and 324 without, and the unchanged code met the limit on only 4 of them. So that test holds by its seed's luck, and any reordering of ordinary queries draws again. We left it as it is, and confined the change to giants, which are the problem.

## A refusal came after 7.5 s

In a burst of 400, a wide query waited for 85% of its limit before it was refused. The gateway now divides the cost ahead of a heavy query by the pace at which its queue has been worked off. It refuses the query if that start is some factor further off than its deadline.

| Factor | Costly burst: wide refused, and after (p50) | A burst that nearly fits: refused |
| --- | --- | --- |
| None | 68; 7.5 s | 6.2 |
| 3 | 68; 6.6 s | |
| **2** | 68; 4.9 s | 5.2 |
| 1.5 | 68; 3.2 s | 7.0 |
| 1 | 69; 1.8 s | 7 on the test's seed, where none need be |
| 0.6 | 70; 1.1 s | |

The columns are means of 4 and 6 seeds, and the rows differ in their rank for giants too. We expected a factor of 1 to be safe, since running queries count as done. It is not. We think that light queries, which go first, get through less cost in a second than the heavy ones after them.

**So the aim of a refusal within 1 s is missed,** and about 30 everyday queries are still refused in the costly burst. A gateway sees only its own queue. To do better it needs the network's capacity for each kind of query, learnt before the burst.
