# Where a count's CPU and bytes go

## The problem

At full size, release 0.3.0 answered the mix of counts with a p99 of 7 s. Wide queries sent hundreds of megabytes, and in a burst the gateways were full.
The aims were 0.6 of its CPU for a count, and half of its bytes for a wide one. This entry is the profile and the floors, taken before any change.

## Method

600,000 patients in 60 real stores in one process, scaled to 18 million. The build had 8 ranges in place of 256, so that a range is as large as at full size.
There were 479 everyday and 62 wide queries of the tuning shapes, weighted by the mix. Bytes are exact. CPU is thread time on a busy machine, where one build varied by 20% between runs.
Costs for each call are scaled too, and so are overstated thirtyfold.

## CPU

The mean query took 7.6 core-seconds: 1.2 from everyday shapes, 1.5 from `atlas-wide`, whose `AGE` read whole events, and 4.9 from the other 39 wide shapes. None of those had more than 0.4.

| Share, % | Everyday | Wide |
| --- | --- | --- |
| Round 1: who holds a selector | 8 | under 1 |
| Round 1: matching at home, and trials | 14 | 18 |
| Sets of patients: sorting into ranges, writing and reading | 15 | 2 |
| Later rounds: reading and sweeps | 11 | 35 |
| Writing records | 6 | 11 |
| The merge: lists of fragments, and questions | 11 | 5 |
| The merge: reading and uniting records | 7 | 15 |
| The merge: sweeps and verdicts | 3 | 6 |
| For each call: plans, probes and estimates | about 20 | 5 |

In a loop of its own, a sweep takes 1.0 ns a step, a merge 1.2, and compacting 0.4 a row. Three other sweeps were all slower: loading before storing (1.6), looking four keys ahead (2.1), and eight ahead in four streams (1.6).
We suspected that the host makes loads wait for earlier stores, which would slow every such loop. It does not. So the sweeps are near their floor, and a gain has to come from the work around them.

## Bytes

A wide count took 182 MB from the sites, and sent them 22. Of the 182, round 1 was 13. The floor below is the entropy of each reply's own numbers: an entry's channel and the length of its distance, given the channel before, plus the distance's lower bits.

| MB of a mean wide count | Floor |
| --- | --- |
| Blurred times | 44 |
| Exact times | 41 |
| Stretches | 22 |
| Round 1, as it was | 13 |
| Together, with nothing to say whose they are | 120, or 0.66 |

**So no code alone can halve the bytes.** Chronic patients are not the cause either. They were over a quarter of the bytes in only five shapes: `needle`, `steps-30`, `steps-60`, `ties` and `count-between`.
Most bytes come from ordinary patients who turn out not to match: 512 MB of 737 in `all-within`, and 706 of 845 in `count-years`. Only their visits' dates can show that two sites' events do not combine.
