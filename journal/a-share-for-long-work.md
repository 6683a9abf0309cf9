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

## Not shown

The everyday p99 beside a large load has not been measured, before or after. The first query after a quiet second still meets the work at full speed. The share is for each node, so many nodes on one machine add up. Building id locators, a gateway's census and vocabularies do not give way yet; `ArchitectureTest` lists them.
