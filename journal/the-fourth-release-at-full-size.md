# The fourth release at full size

## The question

In [the last run](behind-wide-queries.md), the 14 slowest everyday queries were all lists and exports. They have since been rebuilt, and the order of queries and the write path changed too.

**Did that shorten the tail at full size, and what sets it now?** One machine cannot say. Its cohorts are thirty times smaller, and it has no link for a list to fill.

The layout is the brief's own, since these are also the release's figures. A smaller one would have smaller lists.

The first steps were worse than the last run's, which raised a second question: **is that the code or the machines?** So `633ca0b1` then ran on the same machines and data, with the same queries.

## The release

[Benchmarks](../docs/benchmarks.md#at-full-size) has the run of `897003e1`. **It is worse than the last run on most figures.** None of 55 checked answers was wrong, and every write was acknowledged.

| | `80fedbfb` | `633ca0b1` | `897003e1` |
| --- | --- | --- | --- |
| Cores that the hosts took during the mix | | 16 | 28 |
| The mix's p99; kept back | 3,335; 4,676 | 4,735; 7,507 | 5,677; refused |
| Refused of 1,667; kept back | | 0; 2 | 4; 105 |
| Everyday p50, p99 | 239, 1,078 | 308, 1,495 | 424, 1,351 |
| Core-seconds a query | 11.8 | 14.3 | 15.8 |
| 40,000 an hour: refused of 667 | | 13 | 55 |
| 400 at once: everyday, wide refused | 41, 73 | 74, 74 | 108, 74 |
| Those with `--wait` | | 0, 0 | 0, 15 after 120 s |
| Writes alone: cores; acknowledgment p50 | 12.1; 109 | 12.0; 142 | 16.0; 136 |

Each column had other machines and other queries. In this run, the hosts took more time from two of the sites' machines than those got to use.

## The code or the machines

Each ran once, the release first. The earlier code started on the data that the release had left, and had the same four minutes of warm-up. It got six answers checked.

| The same machines and queries | `897003e1` | `633ca0b1` |
| --- | --- | --- |
| The mix: cores that the hosts took | 28 | 38 |
| Refused of 1,667 | 4 | 33 |
| Everyday p50, p99 | 424, 1,351 | 769, 12,207 |
| p50 of counts, members, index dates, exports | 389, 497, 492, 675 | 705, 1,593, 1,840, 1,742 |
| 40,000 an hour: cores that the hosts took | 29 | 20 |
| Refused of 667 | 55 | 57 |
| Everyday p50, p99 | 842, 3,199 | 941, 5,551 |

**So the machines probably explain the loss on ordinary shapes.** The code that had refused 0 and 13 refused 33 and 57 here. At 40,000 an hour it had the quieter hosts, and was still behind. The mix overstates the gain, since there its hosts were the busier.
A list's median is now 1.3 to 1.7 times a count's, where it was 2.3 to 2.6.

The kept-back shapes and the burst did not run on the earlier code. So nothing shows that their loss is the machines' too, and **the new order of refusals, which won in simulation, showed no gain in the real burst.**

## What sets the tail now

We expected lists to have been most of the mix's tail. They were only that of everyday queries. Nearly all refusals outside the burst were wide queries that ran out of their 9 s. Heavy slices took 45 cores in the mix, and 75 on the kept-back shapes. [Their profile is flat](the-last-look-at-wide-queries.md), so this work has no slack for a slow machine.
They are also refused late, after they have used the cores.

## Not run again

The comparison took the time of the faults and the far sites, whose figures are still those of `633ca0b1`. Loading took 336 to 431 s on each generator's machine.
