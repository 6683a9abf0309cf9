# How far a wide query is from its floor

[fewer-doubts](fewer-doubts.md) has the bytes, and the method. This entry is about CPU. Unless a figure says otherwise, it comes from a busy machine, where two runs of one build differed by up to 30%. So builds ran side by side, and each figure is the least of 12 to 14 runs.

## Why a small cluster showed less gain than one process

The page's request had fallen to a sixth in one process, and only to 0.42 on 12 sites with 100,000 patients. We profiled all 17 nodes of such a cluster, compilers included.

| Share of all CPU | Compiler threads | Threads that run calls and slices |
| --- | --- | --- |
| 250 queries after 45 s of warm-up | 67% | 19% |
| The next 200 | 34% | 40% |

The benchmark had warmed up for 15 s, so it mostly timed 17 compilers, which work alike for both builds. What they compile runs once a call: `Opening.run` was 8% of their time, and all of `match.eval` 1.4%.
At full size the compilers are a few percent. The same benchmark had shown index dates going from 40 to 59 ms at the median, on about 12 queries. In one process an everyday one took 37 ms of CPU before and 35 after, and on 60 queries a quiet machine shows no loss.

## The floor

`count-years` as the page's request reads 41 million fragments, and sends 1.2 billion blurred instants in 32 million records. A core here runs about 3 cycles a nanosecond.

| For each instant that is sent | Alone in a loop, ns |
| --- | --- |
| Reading: nearly two keys, since those who are at one site are read too | 2.5, an estimate |
| Merging the channels; at the gateway, the sites | 1.9; 1.8, at 1.2 a pass |
| Writing its code | 4.9 |
| Decoding it | 4.6 |
| Splitting by channel | 1.5 |
| Two searches | 2, an estimate |
| Together | 19, or 23 core-seconds |

It takes about 56, half of them at the gateways. The rest is 41 million times 200 ns for each fragment at each end, the exact round, and passes of a nanosecond each. No method has over a sixth of either profile.
Its 830 MB are 0.45 s of six gateways' links, and 28 core-seconds are 0.6 s of their 48 cores. **So even on the floor this design takes about a second for such a shape, alone**, with its four round trips.
A count at 0.6 of its CPU would need every pass within half again of its floor, and we found no way to that. No code can halve its bytes. They are the dates of ordinary patients' visits, which prove that two sites' events do not combine.

## What each change gains

| Change | Gain |
| --- | --- |
| A search moves its cursors in place, and draws earlier steps along in one loop. The sure search stops at the goal where the possible one did. | The merge of `long-systems-60`, with the next row: 101 core-seconds to 67. Its sites: 111 to 89. |
| One more look into a table decodes up to three steps inside a cell | 5.9 to 8.3 ns a step, and a further pass, became 4.5 to 5.5. The merge of `count-years`: 34 to 31; of `steps-12`: 41 to 33. |
| A test against a few rows skips the rows that are far from them, and "up to my own first match" is one pass, not seven | The sites' part of `dense-chain`: 40 to 26, in one run each |
| Shared cells no longer grow by their channels | The merge of `steps-60`, with the rows above: 144 to 91, in one run each |
| Verdicts are published in time by patients plus goals, not their product. First turns are given with no branch. | Within the noise |
| A dense unit's selectors are prepared on several cores before its trial | Not measured. At full size 40% of a trial's samples built bitsets, on one thread. |

**On the kept-back shapes, counts gained almost nothing.** On a quiet machine they took 0.95 of 0.3.0's CPU, which is within the runs' spread, and wide ones 0.76 of its bytes. The merge of heavy counts is still 13% dearer than 0.3.0's, and that of adversarial ones 19% cheaper. [Benchmarks](../docs/benchmarks.md#on-one-machine) has the runs.
The figures in the table are of the page's request, which sets the p99, and most of the changes serve attrition.

## What failed

| Tried | Outcome |
| --- | --- |
| Sorting a range's patients by the site of their longest record, so that a batch reads one code (`by-main-site.patch`) | No change. **So the gateway's one code for all sites, which [fitted-codes](fitted-codes.md) proposed, would gain little**: decoding a record again at once, with all in the cache, took three quarters as long as the first time. The loop is bound by its instructions. |
| Batches a quarter of the size | No change, again |
| A writer whose table holds each step's length and offset | 4.85 ns to 4.5 alone, for tables four times the size |
| `-XX:-UseFPUForSpilling` | No change in any loop |
| Dropping repeats of a channel inside a cell, beyond what the chain can use (`repeats.patch`) | Right on 30,000 random chains. Four shapes sent 7 to 9% less, and the mix 1%. The sites paid what the gateways saved. |

Worked out and not built: a scan of a long chain with a bit for each step, on the merged instants, would need no split and no second search. We estimate 0.6 of the merge for 60 steps over whole systems, and nothing for a chain with a counting guard.

## Where the time goes at full size

In a run of the mix at full size, before these changes, we took the last call of each heavy round at one gateway. These are means, in ms.

| Round | The call | Held at the replica | Its core time |
| --- | --- | --- | --- |
| 1 | 267 | 208 | 9 |
| 2 | 297 | 158 | 21 |
| 3 | 235 | 127 | 14 |
| 4 | 135 | 58 | 7 |

So half of a wide query's time in its rounds was one replica's wait for a core, and one site was the last in a seventh of them. That is a matter for flow control, and worth more than any kernel.
