# Codes that each site fits to its records

## The problem

[The profile](where-a-count-goes.md) left two aims: half the bytes of a wide count, and less CPU around the sweeps. Its floor for any code was 0.66 of the bytes.
Records had fixed codes. A blurred time took its channel's bits, a flag and a Golomb gap, whatever the data. Each record also paid a byte for its size, and some bits for its count.

Figures are of the same rig, for a mean wide count at 18 million patients. Builds ran side by side on a busy machine, where like builds still differed by 4 to 10%. No figure of CPU here comes from a quiet machine. Every build gave the same counts.

## The code

A visit repeats one order, such as a diagnosis, then vital signs, then drugs. A site that records only dates has another. So each site fits a code to its first batch, with the channel before as the context, and sends the code with its answer.
A chronic patient is unlike any sample, and gets a code of their own.

| | MB from sites | Decoding, % of all CPU | The merge, core-s, beside the old code's in that run |
| --- | --- | --- | --- |
| Fixed codes | 182 | 6 | |
| Huffman words of up to 8 bits, in flat tables | 139 | 13 | 6.1 against 5.6 |
| The same, with a shorter chain from one step to the next (`huffman.patch`) | 139 | about 14 | 7.6 against 5.9 |
| **Words whose leading zeros name a group of 16** | 139 | 12 | 6.0 against 5.8 |

The second try took 4.4 ns a step in a loop of its own, against 7.5 for the first, and was slower in the merge. We had blamed the arithmetic, and then the size of a batch: a quarter of the size changed nothing, and four times the size was 12% slower.
The cause was the tables. A flat table is read evenly all over, and 60 sites' tables do not stay in the nearest cache. With one table for all sites, the loop's share of `count-years` fell from 13% to 6%.
In the code that won, half of all steps read one cache line of their context, and three quarters read two. It costs no bytes.

**Decoding still takes twice what it did.** Writing got a little cheaper, but the gateways pay for the bytes in CPU. We kept the code, because 43 MB are 50 ms of seven gateways' gigabit links, and the extra decoding is about 20 ms of their 56 cores. That is an estimate, and on faster links the trade is a loss.
A reply of under about 1,000 steps gets no code, and spells each step out. On `WorkTest`'s 80 patients that is up to 6% more bytes than before. An everyday count sends 13.7 MB in place of 15.7.

## The other changes

| Change | Gain by itself |
| --- | --- |
| Only the sites whose stretches met are asked for the rest. The others are no longer told those weeks. | That round's requests: `dense-negation` 16 MB to 11, `count-hours` 73 to 59, `needle` 20 to 13 |
| A store cuts a long history down to the weeks that a round names. All patients' searches take each step together, so their misses overlap. | 3%, which is near the noise. [An earlier try](cheaper-summaries.md#what-failed) had lost. |
| Rows are tested against each patient's first and last wanted time, before any sweep | With the row above, confining went from 2.7% of the profile to 1.4% |
| Matching at home uses plain loops and bitmaps | Most of round 1's fall from 7.1 core-s to 5.9 |
| A set goes from ordinals to ranks a word at a time. A large set is sent as those it lacks. | From 7.5% of an everyday count's profile to 4.4%. `most-patients` sends 2.4 MB in place of 5.8. |
| Witnesses are packed in bits | Round 1 of `list-to-list`: 111 MB to 93 |
| Small probes pass the caches by, messages look into each type once, and the merge keeps its lists | Not timed apart |

## What failed

| Tried | Outcome |
| --- | --- |
| A small site tries 32 patients in place of 256 (`smaller-trials.patch`) | Trials fell from 7% to 4% at 600,000 patients. But strategies got worse, and the whole gained 2% of CPU for 1.4% more bytes. |
| Splitting merged entries in one pass for each channel | 1.9% of the profile became 1.6%, in a draft that was not yet right for blurred times |
| Cells of up to 12 days, not 3 | 141 MB against 139, since more patients were left in doubt |
| Decoding with no test for the end of the array | No faster |
| Looking for better strategies, by running each shape in every way on an eighth of the patients | The choice was within a tenth of the fewest bytes in 29 shapes of 40. `three-systems` loses most: 516 MB, where blurred times take 359. |

## What is left

The bytes are 0.76 of what they were, and no code can go below 0.66. Going further means sending fewer times. These were worked out, and not built.

- *A standing map of when each patient was at which site* would spare nearly all stretches. It shows gateways more than any query does.
- *The site with most of a patient's events could receive the others' weeks*, and stay silent. That would about halve the replies, but tell it of every visit elsewhere.
- *Quotas for counts* rule out few of the patients who send most. Those have a hospital stay at two sites or more.
- *After a lead with a `FIRST`, every site sends its own first again.* That is about 3% of the bytes. Leaving it out is right only if the focus holds every possible first, which a request does not say.
- *Giving each site only the weeks of its own meetings* would save about 2%.

**The merge is dearer than it was.** In the last run, with the search for chains and dates as keys too, a wide count took 23.3 core-s against 25.8. Round 1 was 6.0 against 7.1, the later rounds 10.3 against 13.1, and the merge 7.0 against 5.7.
Of the whole profile, decoding is 12%, uniting and splitting 6%, and lists of fragments 5%. The next thing to try is one code for all sites, which the gateway would fit to round 1's trials and send. Sharing one table took a quarter off the merge of `count-years`, but the first site's code cost 15% more bytes there. Two codes might do, one of them for sites that record only dates.

An everyday count gained nothing from the new records and sets: 1.55 core-s against 1.47, or 2.07 against 2.06 with 256 ranges. No part of it is much above a tenth. On a real site of about 25,000 patients, a quarter of the CPU was the compiler's, about 30% was matching, and the rest was plans, probes, versions, sockets and timers.
