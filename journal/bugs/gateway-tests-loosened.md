# Tests of time and hedging had been loosened or deleted

**Found by** a model reading the history of the tests. None of the restored tests found a bug.

| What was lost | Now |
| --- | --- |
| `GatewayTest`'s real-time limits | As they were: 2,000 ms for a dead site and a lost version, 1,800 to 2,000 ms for the deadline, and 5 s for work to stop. The skipping clock is deleted. |
| Hedging on real sockets | `HedgingTest`, through a real gateway: paused, lagging, dead and declining replicas, dead connections, a lost version, and narrow links. |
| `DensePatientTest`'s two checks | `DenseHistoriesTest` runs a dense query after a refused one in the same small heap, and counts the rounds with a site missing. |
| The simulation held for one seed | The brief's rate, with a site far and another down, must answer every query on five seeds. |
| `NewLeaderTest` allows a follower's early question | Kept. The old assertion was wrong, since a follower asks ahead by design after a late heartbeat. The test fails if the election waits for an answer. |

**Not restored.** The simulation's limits for the burst, the fivefold rate and the overload were never stricter, and belong to speed targets that are withdrawn. They still hold for one seed: on seeds 3 and 4 the burst refuses 4 to 11 wide queries, with every rule of priority that we tried.
