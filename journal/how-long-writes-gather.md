# How long writes gather, and how long `up` takes

## The problem

At full size an acknowledgment took 196 ms, where 0.1.0 took 108, and 5,000 events a second took 11 cores. The aims were 130 ms and 8 cores.

## The floors

**Time.** Two round trips of 40 ms, and about six syncs in a row: two at the site, two at the ledger, and the ledger's mark. With no gathering we measure 99 ms.

**Cores.** [Counting wake-ups](cost-of-a-write.md#the-floor) gave 1.4 cores for this protocol. Four sites that gather for 90 ms wake 4,100 times a second for 67 requests, about eight times that floor. The price is set by the number of log entries, and gathering is what lowers that. So the two aims pull against each other until an entry is cheaper.

## Measured

`experiments/cost-of-a-write/one_machine.py` at e9976cc1: four sites of three replicas, each as busy as at full size, without TLS. The four settings ran side by side on 8 idle AMD EPYC cores each, three times, for 12 s after 30 s of writes. The ledger was 40 ms away. We added 40 ms for the client's own round trip.

| Gathering at the site, and the ledger | p50, ms | p99 | Cores of all nodes | Sites without compilers, ms a second |
| --- | --- | --- | --- | --- |
| 90, 15 ms, as it was | 182 to 185 | 212 to 219 | 1.1 to 1.2 | 437 to 467 |
| 40, 8 | 139 to 140 | 157 to 158 | 1.2 to 1.4 | 504 to 564 |
| **15, 5** | 115 to 116 | 131 to 134 | 1.4 to 1.6 | 575 to 671 |
| None | 98 to 99 | 119 to 120 | 1.6 to 1.8 | 682 to 707 |

The two waits were not varied apart. Compilers were over 40% of the sites' CPU at that age.

We took 15 and 5. The first row is 13 ms under the full size's figure, so we expect about 128 ms there. **It costs about 3 more cores at full size, and the aim of 8 is missed by more than before.** That is 1% of the network, against a third of every writer's wait. The old setting remains an option.

Gathering longer only while queries wait for cores was considered. Under steady traffic it would probably be the first row again, so it was not built. Meeting both aims needs fewer hand-offs for an entry, most of which are inside Ratis.

## `up`

A new network waited for a warm-up that protects queries which are waiting, though none can be. With 16 nodes on 8 cores, in the same runs, the first `up` took 22.4 to 28.0 s at 669f24e8. It took 14.7 to 17.9 s once new nodes served while they warmed.

The warm-ups still took cores from the nodes that started later. So an `up` that creates its network now skips them. The price is a slower first query.

It then took 14.6, 14.1 and 13.4 s, beside 28.1, 25.2 and 25.7 for 0.3.0. Compilers are 60% of a node's start. A sixth of that goes to matching our options against every method in their queue, again for each task.
Without replaying the cache's profiles it took 12.3, 10.9 and 11.0 s. We left the replay on, since the optimizing compiler was then a fifth busier a minute later, and [first queries are slower](per-process-overheads.md).

## Counting instead of timing

At full size the timer of 15 ms gave a p50 of 116 ms and a p99 of 234, on 12.4 cores. That leaves out [three scans](regular-scans.md) which happened to run then. Sites had 11.4 of them: Ratis's threads 4.1, HTTP 1.5, the batcher and reports 1.3, taking appends 1.0, sockets 1.0, compilers 0.7, collectors 0.6, and timers and the store 1.0.

We had meant to remove hand-offs next. A profile with the kernel's frames showed that this was a wrong guess. Switching threads was 14% of the sites' time, and syncs 7%. The rest was ordinary code running from cold caches, with no method over 1%. Skipping Ratis's client thread would have saved about 1%, and would have let an interrupted proposer close the log, so it was not done.

That left the number of entries. A timer makes every write at a quiet site wait for company that seldom comes. For random arrivals the better rule counts. With a mean gap *g*, batches of *n* + 1 cost each write *g*/2 more than batches of *n*, and save each 1/(*n*(*n* + 1)) of an entry. So a batch waits while *n*(*n* + 1)*g*/2 is less than what an entry is worth.
`experiments/cost-of-a-write/gathering.py` simulates the full size's 60 sites:

| Rule at the sites | Entries a second | Wait in ms: mean, p50, p99 |
| --- | --- | --- |
| A timer of 15 ms, as it was | 692 | 13, 15, 15 |
| A timer of 40 | 499 | 30, 40, 40 |
| An entry is worth 60 ms | 649 | 10, 0, 60 |
| Worth 90 | 553 | 17, 0, 90 |
| **Worth 150, and nobody waits over 75** | 472 | 27, 18, 75 |
| Worth 200, and nobody waits over 100 | 403 | 37, 27, 100 |

The ledger goes from 147 entries a second to 96, with about the same median. So a third of the entries go and the median stays. **The price is in the mean and the tail:** some writes wait the whole 75 ms.

The rig above then ran three settings side by side, three times, for 15 s each. Its four sites are all about as busy, and its ledger is quiet. The chosen setting was not among them.

| | p50, ms | p99 | Sites without compilers, ms a second | Their wake-ups a second |
| --- | --- | --- | --- | --- |
| 0.3.0: a timer of 90 | not printed; 182 to 185 above | 220, 217, 216 | 445, 475, 426 | 4,000 |
| Worth 90, at most 90 | 117, 112, 113 | 216, 213, 212 | 554, 602, 498 | 4,950 |
| Worth 150, at most 150 | 113, 115, 110 | 256, 263, 252 | 516, 511, 466 | 4,500 |

A higher worth cost no median, and a higher limit only tail. That is why the limit became half of the worth.

The gap counts only arrivals that come while another caller is being served, and only such time (`Company`). For random arrivals that is the true gap. With the plain rate, a client in a loop beside a slow feed would wait 90 ms for its own next write.

Not built:

- **Feeding the third replica only with each heartbeat.** By the profile it would save an eighth. But a query at that replica would wait, and writes would have two copies for longer.
- **A log of our own, on one thread.** Only that could come near 4 cores. It would replace the consensus library.

## Back to a worth of 90

**"The median stays" was wrong.** At full size, a worth and a limit of 90 ms gave 12.1 cores and a p50 of 109 ms (80fedbfb). A worth of 150 with a limit of 75 gave 12.0 and 142 (633ca0b1, on other machines).
The rig had hidden that. Its sites are all about as busy, so nearly all writes go in pairs, and every second one does not wait. At full size the largest sites make longer batches, and at the smallest a short limit runs out before company comes.

We added 101 ms of service, with a deviation of 9, to the simulation. That reproduces the 99 ms measured with no gathering.

| Worth, limit | Entries a second | Acknowledged p50, p99 |
| --- | --- | --- |
| **90, 90** | 552 | 108, 198 |
| 120, 120 | 481 | 112, 228 |
| 150, 75 | 470 | 120, 193 |
| 150, 150 | 426 | 117, 257 |

So the rule explains 12 of the 33 ms. We found no other wait among the changes between the two commits, and suspect the machines for the rest.
We went back to the first row, which has met the limit of 130 ms at full size. The second leaves too little room under the p99's 250. By the costs below, the 80 more entries should take 0.6 cores, though the two runs showed 0.1.

## Why 8 cores do not go with 130 ms

Three copies of the rig, of two sites each, ran at once on the same 8 cores of a busy machine, for 40 s after 100 s of writes. It is one run, without TLS. Compilers and code totals are left out, and the client's 40 ms are added.

| Gathering, ms | Sites' ms a second | Wake-ups a second | Cores for 60 sites | p50, ms |
| --- | --- | --- | --- | --- |
| 0 | 456 | 2,350 | 13.7 | 127 |
| 90 | 342 | 1,693 | 10.3 | 142 |
| 2,000, which is 8 writes an entry | 229 | 1,041 | 6.9 | 255 |
| No writes | 83, 91, 87 | 450 | 2.6 | |

The second row is near the 11.4 cores that sites took at full size. The times are about 30 ms above an idle machine's.
A line through the rows gives **2.6 cores for 180 idle replicas, 3.3 for 1,000 requests, and 0.8 for each 100 entries a second.** At full size the ledger, gateways and compilers add 1.3. That leaves 0.8 of the 8 cores, or 100 entries a second over 60 sites, for which the simulation has a median of 380 ms.
With the 400 entries that 130 ms need, an entry would have to cost a quarter of what it does.

Nothing in it is that large. This profile has the kernel's frames, and is of six replicas at a worth of 150: 14,000 samples, without compilers and totals.

| Threads | Share |
| --- | --- |
| Requests: HTTP, parsing and replies | 18% |
| Batcher, report to the ledger, and the mark's two syncs | 14% |
| Applying | 12% |
| Taking appends | 11% |
| Sockets | 11% |
| Writing and syncing the log | 9% |
| Feeding followers | 7% |
| Ratis's other three kinds | 7% |
| Timers, the store's chores and the rest | 11% |

Across those, waking and parking threads is 23%, and all syncs together are 6%. **So the syncs themselves take less than one core.**

The idle replicas' timers (the store's, Ratis's pause monitor, the signs of work for gateways, the collector's) come to 0.9 cores, none of them over 0.3. We left them, since removing all would not reach the limit.
The protocol's floor of 1.4 cores stands. Getting near it takes a log on one thread in place of Ratis, or several replicas in one process.
