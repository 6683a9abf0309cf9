# Cheaper summaries, and what would not get cheaper

This goes on from [plans-and-strategies](plans-and-strategies.md).

## The problem

At full size the slowest hundredth of the mix is a dozen shapes over whole code systems. They took 3 to 4.5 s, and in one process 70 to 160 core-seconds and 0.6 to 1.4 GB.
A third of that CPU was the merge's, on a fifth of the cores. The profile was flat, so no single change would do.

## Method

[`experiments/query-path`](../experiments/query-path/README.md): 900,000 patients on 60 real stores, scaled to 18 million, one query of each shape. We built it with 16 ranges in place of 256, so that a range is as large as at full size; with 256, costs for each range are overstated twentyfold.
Bytes and instants are exact. CPU is thread time on a shared machine, where the same code varies by 25%. Every variant gave the same count for every shape, on all patients.

Before and after, alternately, twice each, on the same storage code:

| | Heavy: core-s | Of them the merge | MB from sites | Million exact times | Adversarial: core-s | The merge | MB | Exact times |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 28.5, 30.2 | 8.0, 8.5 | 211 | 27.5 | 28.5, 29.2 | 9.2, 9.5 | 256 | 45.1 |
| After | 24.0, 22.5 | 6.0, 5.8 | 179 | 15.7 | 23.5, 18.7 | 6.7, 5.3 | 211 | 24.1 |

## Each change

| Change | Why | Gain |
| --- | --- | --- |
| Sweeps in four streams | Each step waits about nine cycles for the one before. Along a merge's diagonal a stream needs one index, so four fit the registers. | Alone: 3.5 to 4.6 ns a row became 2.3 to 3.1 |
| A batch's records merged in layers | Three short merges a patient mispredicted at every end | With the next row, the merge's share of 22 harsh shapes fell from 32% to 27%, while the sites' CPU fell too |
| Records fetched a batch ahead; one split of blurred times, not two; lists of open patients, not scans | First touches of records were a tenth of the merge | |
| A selector compared with itself needs no sweep | | `gap-any` at the sites: 94 core-s to 59, with the streams |
| Blurred leads | A focus is whole weeks, so a lead never needed seconds | `steps-60`'s lead: 254 MB to 105. `wide-last`: 190 to 106, and 33 million exact times to none. |
| A dense patient sends a sample of weeks first | 450 chronic patients were 15 to 50% of many shapes' bytes, and most match anywhere | After the lead or check, `dense-chain` 212 MB to 8, `dense-negation` 155 to 57. Nothing for `steps-60`, whose matches need years, or `needle`. |
| One list for each leaf, whatever reads it | | `gap-any` 701 MB to 530; with attrition 1,071 to 799 |
| Less garbage | A harsh query made 25 GB, a third of it one list that grew anew in each task | 12 GB |
| A dense patient's share of the heap grows with the heap | Past 8 MB a patient took a lock of the whole process, so a gateway merged chronic patients one at a time | On separate machines `steps-60` spent 1.7 s outside its rounds before, and 0.1 s after; other changes landed between those runs |

## Shapes that we had not tuned to

Sixteen new shapes (`more-shapes.txt`) sent 1,240 MB on average, against about 500 for the benchmark's harsh ones. The gap was not speed but rules that gave up: one window edge under six days, or an `OR` inside a sequence, meant exact times.

| Change | Shape | MB |
| --- | --- | --- |
| Only a narrow *required* window forbids blurring. A site measures, on its sample, how much doubt is left. | `three-days`, `two-negations`, `edge-of-a-day` | 2,235 to 978; 1,998 to 930; 1,022 to 538 |
| An `OR` of sequences is multiplied out into units | `or-inside` | 4,822 to 1,272 |
| Interleaved instants cost more than exact ones, by the weeks that ask for them | `all-within`, both ways | 1,379 to 880 |

Their mean is now 830 MB. `by-day-counts` got worse, 702 to 798.

## What failed

| Tried | Outcome |
| --- | --- |
| **The Vector API** (`Kernels.java`) | The central sweep takes 1.3 to 1.7 ns a row against 2.3 to 3.1, and compacting 0.2 against 0.45. That is about a fifth of a harsh query. But cold vector code is slower than scalar for its first 40 million rows, in each of 180 processes, and with an incubating module JDK 25 cannot use classes linked ahead of time. Worth doing when the API is final. |
| **Leaving out what could only help a place that the site's own negated events rule out** (`ruled-out.patch`) | `negation-years` 511 MB to 390, `count-years` 921 to 870. The test costs the sites about what it spares the merge, and the sites are the limit. Fragments are too sparse to rule out long stretches. |
| **Telling the store which weeks a later round needs** | 3 to 9% slower. A read costs by the patient's cache lines, not by the key. |
| Cells of a sixteenth of a window, not a thirty-second | `between-counts` 1,350 MB to 1,472: more doubts |
| No first look at the start of each history | `most-patients` 11 core-s to 20; the rest within the noise. It stays. |

Worked out and not built. *Quotas:* a third of shared patients' events belong to those with four sites or more, for whom a share of a count of nine is two, which rules out nothing; only counts of some dozens would gain.
*Naming a site's own stretches* in place of weeks would save about a fifth on four shapes, but would tell a site within a day when its patient was elsewhere.

## Wrong guesses

- **That a shared cell's instants could be marked by giving them its last seconds.** The others take its first, so a distance could be off by two cells, not one. Eleven patients in 900,000 were lost, which comparing counts showed.
  The random tests put events on whole days and had no case near an edge; `BlurredTimesTest` has, and catches that fault when it is planted again.
- **That an offset of one second always means order.** It does as a lower limit after a step, or an upper limit before one. `WITHIN 1 SECOND` is a distance, which mattered once short negations could be blurred.

## How far from the floor

A harsh shape reads about 3 billion instants of 37 million fragments and sends 250 to 400 million cells. At 1 ns an instant, 10 ns for each of a fragment's reads and 6 ns a cell, that is about 6 core-seconds. We take 35 to 90.
Reading is 40% of the sites' part, sweeps 30% and encoding 15%, and shapes with witnesses read nearly everything twice.
Bytes have a floor too. A fragment has about 13 visits, and where any of them can matter each costs 10 bits or more: 400 to 500 MB.
Attrition over a long chain (`steps-60`: 3.6 GB) and index dates over whole code systems (up to 3.5 GB, as they are never blurred) remain the worst cases.
