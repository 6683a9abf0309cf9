# Queries beside a load

## The problem

Beside a large load the everyday p99 was [1.9 to 4 times](a-share-for-long-work.md) that without one. The limit is 1.5, and the goal 1.2. That run had shared its disk with another.

## Measured

`experiments/one-machine/beside_a_load.py` ran with `MILLIONS=30 SPAN=35 SECONDS_A_MILLION=2.4`, so **the load had 30 million rows, where the limit names 100.** Four sites hold 100 million events on 8 AMD EPYC virtual cores, and take 60,000 everyday queries an hour. Samples of answers were checked, and none was wrong.
Two builds ran side by side on an idle machine, three times, and swapped cores each time. So the disk took two loads. A phase has 250 to 940 queries.

| ms | p99 before | Beside | After | Beside over before | Pauses of the loading replica: number; sum |
| --- | --- | --- | --- | --- | --- |
| As it was | 49, 47, 49 | 61, 61, 55 | 48, 46, 48 | 1.24, 1.30, 1.12 | 79, 70, 76; 753, 671, 738 |
| With both changes below | 55, 52, 49 | 55, 58, 58 | 42, 46, 45 | 1.00, 1.12, 1.18 | 90, 90, 97; 561, 506, 538 |

**The limit holds with or without the changes.** Against the warmer phase after the load, the worst ratios are 1.33 and 1.31, so the goal is missed. The earlier miss did not recur.

One further run, of `d09aa21e`, had all 100 million rows. The p99 went from 52 to 67 ms, or 1.29 times. One sync stalled for 181 ms, and the slowest query took 208. Queries covered 195 of the load's 199 s, so they probably missed its last step.

## What a query waits for

- **Not the disk,** which we had suspected. A small sync's p99 went from 1 ms to 4, and the slowest queries' snapshots from 4 to 6.
- **The collector.** The loading replica stood still for 1.3% of the time, about 10 ms at once. So one query in twenty meets a pause, and pauses of that length put the p99's floor near 1.1 to 1.2 times.

## Two changes

They were not measured apart.

- **Less garbage.** In a profile, lists and lambdas for cases that a new row never has were about a third of a load's allocations. Two early returns avoid them, and are kept. We expected fewer pauses, and the pair had more. We did not find out why, and no gain is shown.
- **Earlier promotion.** Up to five sixths of what a pause copied had been copied before. With `experiments/one-machine/early-tenuring.patch` a pause took 6 ms, not 10. The p99 stayed within its old range, and wide queries might fill the old generation, so it is not kept.
