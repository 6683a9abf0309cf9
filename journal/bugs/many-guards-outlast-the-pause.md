# Many guards let a `counts` token time an ordinary patient

- **Found by** a model testing [the pause](time-tells-of-one-patient.md).
- **How it showed.** One patient of 300 events had a rare code. `"RARE" SINCE date AND ANY OF (…)` with 600 guards took a median of 466 ms if that patient passed the filter, and 306 ms if not, on three sites of one busy machine. With 1,000 guards, halving found the exact date in 90 queries, twice.
- **Cause.** The pause was at most 100 ms for every query, but the asker chooses how much work one patient takes.
- **Fix.** `PatientWork` prices a plan on a patient of 1,000 events. The longest pause is 25 times that, so its deviation is five times the work. A query whose `timeoutMs` is less is refused, before it is paid for, and told the number.
- **The same mistake elsewhere,** by reading. An attempt after `waitMs` did not pause, so a short time limit was a stopwatch. Asking an unfinished question again is free, and drew a new pause each time. Now every attempt pauses, and all free ones of a question pause alike.
- **Tests.** `BlurredPauseTest`, `PatientWorkTest` and `DisclosureTest`. `BlurredWorkTest` is unchanged and still marked: it holds the engine alone to 20 ms, which no pause changes.

## The prices

An operator that searches (`NarrowCount`) counts 700 µs, one that reads or a guard on values 120, and most others and each filter 20. A test counts for each step that has it, and an operator for each unit. The plan is made without the sites' totals, or the refusal's number could tell of a rare code.

Of 24 forms of query, in one process on a busy machine, these came nearest to their price, or are the known case:

| Guards on a patient of 1,000 events | Work | Price |
| --- | --- | --- |
| 1,000 of those first found, on the rare step | 116 ms | 1,721 ms |
| The same on a common step after it | 840 | 1,722 |
| 1,000 counts `ELSEWHERE` | 1,728 | 1,522 |
| 1,000 counts, each of its own selector | 410 | 293 |
| 200 counts of `EVENTS OF` with `ENDING`, at the same site | 311 | 306 |
| One of those first found, before the code was compiled | 5 | 2 |

## On three sites of one busy machine

| | Before | After |
| --- | --- | --- |
| 200 guards: pairs in which the matching query was slower | 15 of 15 | 9 of 15 |
| 1,000 guards | 13 of 15 | 10 of 15 |
| Halving with 200 guards and 90 queries, twice | Exact, and 23 days off | 118 and 491 days off |

The later run had four askers at once. Halving with 1,000 guards was not repeated, since a query now takes 20 s.

**Cost,** for blurred tokens alone. A query is planned twice. With a `counts` token, the default time limit, attrition and a breakdown, all 1,100 definitions of the PhenotypeLibrary were answered: in 0.12 s at the median, 0.32 s at p90 and 1.65 s at most. The longest pause among them can be 1.7 s, and most keep that of 100 ms. The manual's six whole queries took 69 to 134 ms. By the prices, the default 9 s fit about 200 of the guards first found, or 2,000 plain ones. 1,000 of the former need a `timeoutMs` of 43 s.

## What failed, and what was not built

- **A pause by the number of operators** was tried first, and taken back. Their work differs a hundredfold, and the library's large plans are made of cheap ones. It had not been measured on those.
- **Equal work for every patient** is the only way to pass `BlurredWorkTest` for every form of query. Every guard would run on everyone. Padding to a least number of patients would pass that test and close nothing, since the asker can add common patients.
- **A ladder of reply times** fails likewise: the asker adds common work until the query sits on the edge of a rung.

## Left

Noise slows a guess, and does not forbid it. By calculation, the worst form above gives one or two yes-or-no answers for a day's 500 queries, about as [averaging counts](../blurring-counts.md#what-averaging-gains) does. A patient of far more than 1,000 events, or far slower machines, give more.
