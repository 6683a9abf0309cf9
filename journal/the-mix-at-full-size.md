# The mix of forms at full size

## The question

On one machine the mix's p99 is a quarter of release 0.3.0's, and the page's request costs a sixth in one process. But one machine has no links, no round trips and a thirtieth of the data, and at full size 0.3.0's tail was bytes and queues behind giants. So: **at 9 billion events, which shapes and forms now set the p99, and is it their cores, their bytes or their waiting?** And why does a burst refuse queries while most cores are idle, which no simulation reproduces? Both need the real layout of 248 cores, since the data must fit their memory.

A second run asks: **what do the changes that the first run led to gain there, on the kept-back shapes too?** The new rules of flow control have run only in simulation, which the first run showed to lack slow machines.

## The two runs

[Benchmarks](../docs/benchmarks.md) has the layout. The runs had different machines and queries, and the first mix was shorter, colder and profiled. So the differences below are not clean gains, and they do not tell the changes apart.

| | 62237b90 | 80fedbfb |
| --- | --- | --- |
| Loading | 385 s | 316 s |
| The mix while warming up: p99; refused | 4,807 ms; none of 556 | 7,445; 2 of 612 |
| The mix: p50, p99; refused | 401, 6,131; none of 834 | 264, 3,335; none of 1,667 |
| Everyday p50, p99 | 353, 2,543 | 239, 1,078 |
| The page's request, p99 | 4,256 | 2,369 |
| Summaries: everyday, wide | 29, 264 MB | 21, 209 |
| Core-seconds a query, without the writes | 12.1 | 9.7 |
| 400 at once: everyday, wide refused | 87, 76 | 41, 73 |
| A wide one's refusal there, median | 3.3 s | 1.4 |
| 40,000 an hour: everyday p99; refused of 500 | 5,666; 17 | 2,253; 1 |
| A gateway killed, another paused: everyday p99; refused of 417 | 1,927; 1 | 2,554; none |
| Writes alone: cores; acknowledgment p50 | 31.1; 116 ms | 12.1; 109 |

## What the first run showed

**We expected the giants to set the p99. Seven of the eight slowest were lists and exports of millions of patients.** One was found in 1.7 s and took 15 s more to write. A machine with 200,000 patients cannot show that. See [writing a large cohort](writing-a-large-cohort.md).

**A burst leaves cores idle because every query needs every site.** The sites used about 100 of 186 cores, while the busiest machine stayed at 5.5 of 6. At 40,000 an hour, three machines with the same seven sites used or lost to other tenants 5.4 cores each, and most others 3 to 4.7. [A recorded burst](a-recorded-burst.md) has what followed.

**Writes alone took 31 cores, and 18 of them were not writes.** They were three scans of all rows: 12.6 for code totals, 3.0 for digests and 2.8 for unused names. In the second run those took under one core, in a window of 25 s that may have missed some of their turns.

**Bytes set the everyday median too.** An everyday count brought 15 MB in 291 ms, and the page's request 39 MB in 395. [Fewer doubts](fewer-doubts.md) took a quarter of that.

## What sets the p99 now

Of the 20 slowest of the second mix, 14 are still lists and exports, of 3.6 to 17.9 million rows. All of those were found within 2.5 s. The other six are wide counts and pages of 3.3 to 5.2 s, with 0.2 to 1.9 GB of summaries. [A wide query's floor](a-wide-querys-floor.md) says how near those can get.
So the next gains are, in order: lists, the bytes of wide queries, and the wait for cores at the slowest machine.

One machine of replicas was lost, unplanned, during the kept-back run. No query was refused or incomplete, and the slowest write took 1.8 s.
