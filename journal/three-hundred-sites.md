# Three hundred sites

**Question.** Does the design hold with five times the sites and three times the patients? The target is an everyday p99 of 600 ms on at most 400 cores.

**Set-up.** [`experiments/full-size`](../experiments/full-size) with `--sites 300 --replicas 1 --patients 54000000`, on c040a81a with the generator of c9e0b834: 27.1 billion events on 34 machines of 6 cores, 10 gateways of 8 and 3 ledger nodes of 4, with TLS, 40 ms and 5,000 writes a second.
With the spread of sizes that 60 sites have, the largest of 300 would hold 2 billion events, more than a machine's disk. So more sites now split those 60, and the largest has 676 million. Loading took about 10 minutes, and left 8.1 bytes an event in memory, without id locators, and 18.7 on disk.

| Queries an hour; one run each | Queries | Everyday p50, p99 | Wide p50, slowest | Refused | Cores at sites, gateways |
| --- | --- | --- | --- | --- | --- |
| 5,000, still cold | 153 | 473, 2,014 | 2,300, refused | 1 | 70, 17 |
| 6,667 | 167 | 390, 1,362 | 1,190 for the heavy, 6,651 | 0 | not measured |
| 20,000 | 223 | 628, 2,242 | 2,378, refused | 6, all wide | 112, 34 |

Those answers were not checked. In a fourth, short run, five answers of five shapes were checked on 3,002 patients, and none was wrong.

**It works, and misses the target by 2 to 4 times.** An everyday query takes 14 ms for its snapshot, as with 60 sites, about 160 for each round, and 115 outside its rounds. It brings 47 MB. The ledger stayed under one core.
We did not trace the rounds. Our guess is the slowest of 300 sites, with no second replica to turn to, and 1,200 calls a round.

**What only this size showed.**

- **Cold nodes under the full rate stall.** The first 20,000 an hour met 300 processes that had never compiled a query. A replica had over 1,000 calls waiting, each on a thread; its JVM paused for 1.5 s, and it stepped down from a group that has no other member. A quarter of the rate for two minutes warmed them.
- **`bench` ran out of heap checking large cohorts**, since the Java client holds an answer as a JSON tree and the check fetches three at once. That run's timings were lost.
- **Every gateway and ledger node holds the whole directory.** Any gateway may merge any range, which is what lets a part be repeated elsewhere. Holding less would need owners for ranges, and was not built.
