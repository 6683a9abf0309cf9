# A share of the cores for long work

## The problem

Loads, exports and compaction each had threads of their own, and the scheduler of queries did not know of them. Four large exports [froze a gateway](bugs/exports-freeze-gateway.md).

## The options

None but the last was built.

- **One small pool.** These jobs block on sockets and on each other's queues, so a bounded pool can deadlock. It would also slow a load on an idle node.
- **The lowest priority of the system,** as heavy queries have. Such a thread gets about 1.5% of a busy core. That is no share: compaction could starve while it holds a lock.
- **Paying afterwards,** as Lucene limits merges. A thread calls `Background.giveWay` between pieces. While queries wait, its core time is charged to one budget of a quarter of the cores, and it pauses for the debt. It holds nothing, so it may block anywhere.

"Queries wait" means that in the last second a run of slices took 2 ms and a quarter longer than it would on idle cores. That sees other processes of the machine too. "A query runs" would have held loads down all day under light traffic.

The log may come to wait for a load that is still being prepared. From then on that work gives way no more (`Background.until`).

## Measured

`experiments/one-machine/disturbed` ran once at 48dd8d37: four sites with 100 million events on 8 cores, and 60,000 everyday queries an hour in the mix of forms. Answers were checked, and none was wrong.

| In this order | Queries | p50, p90, p99 in ms |
| --- | --- | --- |
| Alone, a minute after the start | 667 | 30, 52, 146 |
| During the first half of a load of 100 million rows | 1,667 | 35, 66, 275 |
| After the load | 667 | 26, 42, 68 |
| After an hour's share of writes and corrections, 0.2% of the events | 667 | 27, 43, 76 |

**The aim of 1.5 times beside a load is missed:** the p99 was 1.9 or 4 times that without one. The cause is not known. Another measurement was writing 35 GB to the same disk meanwhile, and every query waits for a sync at the ledger. On an idle machine [the miss did not recur](queries-beside-a-load.md).

## Not shown

The first query after a quiet second still meets the work at full speed. The share is for each node, so many nodes on one machine add up. A new segment's id locator, a gateway's census and vocabularies do not give way yet; `ArchitectureTest` lists them.
