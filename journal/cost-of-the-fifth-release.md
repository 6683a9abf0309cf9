# What the fixes since 0.4.0 cost

`ec4016a9` and `7c4951c4` ran alternately, three times each, on 32 cores with nothing else. Each run had a new cluster of three sites with three replicas, and 40,000 generated patients. `halvern bench` timed 300 queries of each form one at a time, and then 5,000 written events a second for 10 s. It checked no answers.

| In the order of the runs | 0.4.0 | `7c4951c4` |
| --- | --- | --- |
| A count, p50 ms | 36.5, 37.7, 38.5 | **39.6, 40.0, 40.7** |
| A count, p99 ms | 130, 166, 135 | 158, 154, 146 |
| The page's request, p50 ms | 33.0, 31.6, 31.7 | 33.2, 32.8, 33.2 |
| The page's request, p99 ms | 119, 118, 116 | 118, 127, 118 |
| A write, p50 ms | 32.3, 32.6, 33.0 | 32.4, 32.5, 32.7 |
| A write, p99 ms | 67.3, 65.2, 67.1 | 63.2, 64.1, 69.1 |
| `generate`, s | 10.2, 9.0, 8.8 | 8.7, 8.8, 8.5 |
| A first load of GiBleed, s | 4.2, 3.9, 3.8 | 3.7, 4.2, 4.0 |
| The same again with `--replace`, s | 4.1, 4.0, 3.8 | 3.9, 4.0, 4.0 |

A count's median is 6% slower, and was slower in every run. The page's is 5% slower, though the ranges overlap. Both take 5 to 6% more CPU. We have not looked for the fix that causes it. Writes and loads show no cost.

Not timed: blurred comparisons, which take one more round; ATLAS definitions; and loads that renumber their rows, which now store a retraction for each old id.

## With whole deals and the stricter ledger

The same runs against `598492fa`, on a noisier host. The second of 0.4.0 waited 115 s for cores, and the third of `598492fa` 38 s.

| In the order of the runs | 0.4.0 | `598492fa` |
| --- | --- | --- |
| A count, p50 ms | 33.3, 53.8, 31.1 | 33.6, 40.6, 47.0 |
| A count, p99 ms | 123, 181, 107 | 117, 152, 157 |
| The page's request, p50 ms | 27.2, 41.3, 29.9 | 27.3, 29.1, 38.9 |
| A write, p50 ms | 31.0, 40.7, 37.4 | 31.7, 31.8, 40.5 |
| A write, p99 ms | 68.1, 76.9, 70.1 | 66.4, 66.1, 82.0 |
| A first load of GiBleed, s | 3.7, 4.9, 4.8 | 4.1, 4.1, 4.5 |
| The same with `--deal`, s | 3.7, 4.5, 5.1 | 4.8, 4.4, 5.1 |
| And again with `--replace`, s | 4.6, 5.1, 5.8 | 5.6, 5.1, 5.2 |

All ranges overlap, so these runs settle little. The median of a count's three p50s is 22% higher. In the one quiet pair, the first, queries are within 1%, and a dealt load takes a second longer.

## Near the release

The same runs against `b7ce116c`, on a quiet host. Only a few small fixes came later.

| In the order of the runs | 0.4.0 | `b7ce116c` |
| --- | --- | --- |
| A count, p50 ms | 30.4, 31.0, 29.3 | 29.9, 32.2, 29.7 |
| A count, p99 ms | 115, 112, 116 | 109, **148**, 120 |
| The page's request, p50 ms | 28.1, 29.8, 27.8 | 29.6, 28.3, 29.1 |
| The page's request, p99 ms | 110, 118, 96 | 109, 122, 108 |
| A write, p50 ms | 32.0, 32.8, 32.8 | **34.1, 33.3, 33.4** |
| A write, p99 ms | 65.8, 63.7, 66.0 | 66.2, 66.8, 65.0 |
| A first load of GiBleed, s | 4.2, 3.7, 4.1 | 4.0, 4.0, 3.7 |
| The same with `--deal`, s | 3.9, 4.2, 4.2 | 4.2, 4.2, 4.3 |
| And again with `--replace`, s | 4.6, 4.9, 4.6 | 4.9, 4.9, 4.8 |

A write's median is 2% slower, and was slower in every run. All other ranges overlap, so the 6% that a count had lost did not show again.
