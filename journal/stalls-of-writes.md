# Why writes stalled

Four stalls had been seen once each and left unexplained. The runs below are on virtual machines, one each unless a count is given. Slow restarts have [their own entry](where-a-restart-goes.md).

## Two leaders' disks fill: 5.2 s

A site's successor asked the ledger for its floor before it might campaign. While the ledger had no leader either, that hand-over failed, and the site fell back on an ordinary election.
[The fix](whose-folder.md#the-hand-over) had been made from reading. Full disks alone do not show the fault: `experiments/cost-of-a-write/full_disks.py` fills both at once, 12 times on 2 cores beside 8 busy loops,
and writes paused for 0.16 to 0.72 s on 420f50c and 0.26 to 0.63 s now. It takes a ledger that is slow to find its next leader. The checker's full disks on 420f50c gave that, and the logs have the failed hand-overs:
a successor raises the term, does not win, and 1.2 s later the old leader is back. That is the interval in the first failure's logs too. `FailureTest` now fills both disks, and `NewLeaderTest` has the slow ledger.

## The ledger elects a leader, and answers nobody for 7 s

At full size, writes waited 21 s when a ledger node was restarted and the leader then paused. We took it that the node had not caught up in 20 s. But the pause came 20 s after the *kill*, and 5 s after the restart.
With 25 million patients in the directory, on 2 cores and under writes, a node that was down for 15 s listens after 2.0 to 3.4 s and has caught up after 4.6 to 7.7 s (three times).

The long wait was a fault. After such a break, a follower waits for an answer from a reviewed ledger, and did so on the thread that makes the review. Once elected, it asked itself, and refused, until the call timed out.
Three checker seeds showed the same 7 s, which had been put down to a copy from a dead leader. The wait now has its own thread. Whether that explains all of the 21 s is not known: those logs were not kept.

## 50,000 writes a second

We found no deadlock, but three ways in which a short lack of CPU feeds itself. The first run's output is lost, so which it met is not known.

| Cause | How we knew | Change | Effect |
| --- | --- | --- | --- |
| Compaction merged live rows into the base as fast as they came, and took a third of the CPU. | 4 sites of 3 replicas on 8 cores, at 50,000 events a second: the median acknowledgment took 11.8 s, and 1,207 requests got none. | Tails that fill within 5 s count as a load, which puts those merges off. | 136 ms, and none lost. The p99 was still 15 s. |
| The same for folding kills in. | The profile after that. | They wait too, unless the heap is full. | None shown: 196 ms, and 10 s. |
| The client left nodes that were only slow, and gave a handshake 3 s. Each move closed a connection, and the next cost more than the request. | Two cold networks with TLS on one machine, at a mere 667 events a second each: 400 new connections a second, and 2,762 requests of one never acknowledged. | A node that has proved slow gets longer (`SlowNodes`), and a handshake 20 s. | About 2,300 connections in the whole run, and none lost. |
| A follower proposed a write itself after a silent second, which doubled the work. | Reading. | [One way to the leader](walling-ratis-off.md#ways-to-the-leader). | Not measured alone. |

**Freshly started nodes on a crowded machine still fall behind.** The first run had 185 processes on 32 cores. We ran a quarter of it, with queries: 49 on 8 cores, at 12,500 events a second. Compilers take a third to a half of the machine.

| | Whole run | Median acknowledgment | Never acknowledged | Leaders elected, 32 being the least |
| --- | --- | --- | --- | --- |
| 420f50c | 118 s | 4.2 s | 0 | 32 |
| Early compilation on every machine, and the thread that lists codes at the lowest priority | 169 s | 26.8 s | 2,973 | 140 |
| No early compilation past three nodes a core, and plain code for the plumbing | 83 s | 1.4 s | 344 | 56 |

In a repeat of the second row, 119 safepoints took over half a second to *reach*. A starved thread of low priority stops its whole process, heartbeats included. That thread has its usual priority again; the last row was run before that.

## Starved machines

The checker ran two sites on virtual machines of 2 cores (`--sites 2 --faults 12 --slips 1`), where it asks for 6. No run gave a wrong answer or lost a write.
At `--pace 0.5` all seven seeds that finished failed on 80d3ab3, and so did CI's seed twice on later code, there on queries alone. At `--pace 0.2`, on three commits during these changes, 15 of 31 passed.

| Symptom | Seeds | Outcome |
| --- | --- | --- |
| Queries miss their deadline, often with no fault, at 10 to 30 runnable threads a core | All but two of the 16 | Sites then have 7 to 15 query threads waiting for a core, and their log's threads wait 28 ms for each turn. **Open.** |
| A write is answered after 11 to 12.6 s | 1411, 1421, 1622, 1721 | Its 9 s began only when a thread had read it, and one wait could pass the deadline. Both are mended, but 1721 came after that. **Open.** |
| Writes resume after 5.0 and 6.5 s | 1721, 1622 | In 1622 the election took 3.5 s and the winner took 2.4 s more to lead, at 18 threads a core. We found no needless wait. |
| Not serving 60 s after a power cut of every node | 1621 | The ledger's processes took about 50 s to listen, and its leader 16 s more. |
| Connections of a surge of 1,200 queries get no reply | 1423, 1634 | Not examined. |
