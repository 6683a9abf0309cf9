# A third run at full size

[Benchmarks](../docs/benchmarks.md) has the layout and the figures, of `0cb639dd`. This is what lies behind each miss. Only the ordinary mix was traced and profiled; what is said of other settings is inference, unless it gives a number.

| One run each | Mix p99 | Everyday p50, p99 | Core-seconds a query | Refused |
| --- | --- | --- | --- | --- |
| Ordinary shapes, [`b74756b`](two-runs-at-full-size.md) | 3,869 | 335, 1,008 | 17.5 | 0 of 1,112 |
| Now, in the first 45 s after loading, at 5,000 an hour | | 409, 4,314 | | 1 of 63 |
| Now, in the next 150 s | 4,070 | 294, 1,389 | 13.2 | 4 of 945 |
| Now, warm, with a profiler on and 3 cores still compacting | 2,443 | 244, 725 | 11.7 | 0 of 1,000 |
| Kept-back shapes, `b74756b` | 8,699 | 507, 3,399 | 25.6 | 4 of 556 |
| Now | 5,232 | 282, 1,035 | 16.5 | 20 of 5,000 |

The queries differ between the commits, and this run was warmer, gave the largest site machines of 8 cores, and had a window of 16 MB. 7% of the ordinary queries took over a second, and 15% of the kept-back ones.
Wide queries revealed 18 million exact and 48 million coarse times on average, and the kept-back ones 40 and 109. Acknowledgments had a p99 of 284 and 321 ms.

## Everyday queries: twice the floor

| Mean ms | Total | Client | Snapshot | Round 1 | 2 | 3 | 4 | The rest | Parts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Everyday | 275 | 12 | 20 | 100 | 92 | | | 51 | 4 |
| Heavy | 884 | 11 | 21 | 256 | 273 | 176 | 63 | 83 | 16 |
| Adversarial | 1,011 | 10 | 19 | 188 | 394 | 223 | 159 | 17 | 14 |

The client, the snapshot and two round trips make 112 ms, so the target of 130 leaves 18 for all work. The smallest shape, of one round, took 104.
A light round's last call took 78 ms: 56 on the wire, 7 of work and 14 waiting for cores. In the slowest tenth it was 153, of which 97 were the wire.
So the sites' cores are no longer the main cause. What is left is 16 MB a query, most of it the exact times of round 2, and a merge of 98 core-ms a part. [The model](what-a-round-waits-for.md) of a third of the size had 176 ms.

## Wide queries: cores, then bytes, then the merge

A heavy round's last call took 165 ms, of which 77 were waiting for the sites' cores and 71 the wire; in the slowest tenth, 542, 365 and 129. Waiting for the window was 2 ms.
The widest bring 1.2 GB. Six links of 290 MB/s need 0.7 s for that, and 1.4 s for the largest kept-back one, before any work. So a p99 of one second needs smaller summaries first.
The 12 to 60 steps of a long chain spend 260 to 680 ms outside their rounds, which was not traced.

## CPU: 70 cores, where the target allows 19

| Cores | Sites | Gateways |
| --- | --- | --- |
| Heavy slices | 26.2 | 8.1 |
| Light slices | 5.7 | 2.1 |
| Calls' own threads, and sockets | 7.4 | 1.7 |
| Raft and writes | 6.2 | |
| Compaction; compilers; totals; collectors | 3.0; 1.8; 1.1; 1.2 | |

At a small site, reading keys is 36% of the samples, summarizing with its reads 39%, and the first round 22%; no method has over 9% of its own. At a gateway, stitching is 57% and the first verdicts 16%.
The writes alone take 11.4 cores, which is 2.1 of the 3.5 core-seconds allowed. Raft's threads have 3.4 of them, and HTTP 1.5.

## The other settings

- **100,000 an hour** would need about 270 cores at 9.1 core-seconds a query and the writes, so it cannot pass on 240. The machines were 167 cores busy, and answered 22 queries a second. For the same reason a burst of 400 is 3,600 core-seconds, or 15 s of every core.
- **Faults of replicas, gateways and the ledger refused nothing**, where the last run refused 52 and 68. Their slowest wide queries are about as slow as without a fault, but for one of 6.9 s. Writes waited up to 2.7 s.
- **The far site is a real miss, and the model hid it.** There the three delayed machines gave an everyday p99 of 1.6 s and no refusal. Here they hold the same seven sites, so all seven were far, and two answers named them as missing although they were only slow.
  The rig's layout makes that so. Our guess at the cause is that one connection carries about 4 MB/s at 540 ms, and these machines hold a tenth of the events.
- **With a site down**, times are about those of the usual mix. The site was not yet back for the checks. After its restart it stayed missing for some 20 s more.
- **Index dates did not finish.** A first try met that missing site. In the second, 6 of 84 queries were still out after 60 s. On the model the cause was [the Java client's tree of each answer](what-a-round-waits-for.md#index-dates).
- **Memory.** Replicas held 21.7 bytes an event in all. 8.3 were the heaps, which the rig sets, and 8.1 the columns. The other 5.3 are id locators, caches and 180 JVMs' own, which we did not tell apart.
