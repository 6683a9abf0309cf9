# Testing sites, values, time and reports together

**Problem.** Each of the four was held to the reference evaluator, which came from the same hands, and mostly one at a time. A model that wrote none of them made a second brute force, in Python, from the specification and the manual alone.

## Answers

Random queries mixed all four with `SAVED`, exits, `BY DAY`, negation, lists of guards, `sites` and `newSince`. The data had ties, copies at two sites, dates alone, five zones, bounds, and decimals that meet exactly. The cluster had four sites and two gateways.
Members, attrition, indexes, exported rows, person-years, reports, curves, `bySite`, `coverage` and `left` were compared, or else the bounds. **None differed.** About three cohorts in five had members.

| Data | Complete answers | Incomplete |
| --- | --- | --- |
| 200 patients, under writes and corrections, a quarter on old snapshots | 4,539 | |
| The same with 29 withdrawn, 3 of them erased | 2,483 | |
| Then with a site down, and no writes | 199 | 1,813 |
| 200 copies of 100 patients, 1.5 million events from files | 1,080 | |
| The same with a site down | 37 | 350 |

A fifth of the answers on the larger data used coarse times.
`newSince` was also right across an upgrade from 0.3.0, a new vocabulary and a retired site. So were all 324 answers while 20 patients were withdrawn or restored 76 times. The tutorial's counts came out as written.

The brute force read ends only under `BY DAY`, and had no tags, vague births or rows with several codes. `StudyGenerator.queryOfAllKinds` now mixes the forms in the project's own random tests, whose data has more of those.

## What a `counts` token learns

- Of 400 random queries, exactly those with an `AT` were refused without the role `sites`, also where it stood in a report or a saved definition. Every blurred number was within 12.
- One patient was given a rare code, units, a tag, a bound and a future date. In 68 requests aimed at those, no note, refusal, unmatched code or month changed.
- Reports, `bySite`, `coverage` and `newSince` cost what the manual says, through `SAVED` too.

**One leak was found, by reading.** `coverage` named only months that many patients have, but judged their steadiness by the median of all months. With 25 events in January and 575 in February, January is not steady. One event in March makes it so. Moving `AS OF` past March therefore told that someone at that site had the code in March.
Such a token's median is now of the crowded months alone. Its months can differ a little more from an exact token's.

The threat model said that a site never learns *where* its patient's other events are. With `AT` in the text it does, and the page now says so. Averaging over many rows was not measured again.

## Smaller faults, all mended

| Fault | Now |
| --- | --- |
| `CONVERTING "mg/dll" TO "g/L" TIMES 0.01 > 0.01` converted nothing, and silently gave 150 patients where 123 were meant | A note. Other units pass unchanged by definition, and one definition must run on networks with different units, so it is not refused. |
| The audit trail said that sites were chosen, but not which | An admin's list names them. A site's does not, since that would tell it where its patients' other events are. |
| The daily limit blamed attrition for the cost of reports | It names all four kinds of row. |
| Beside a long name, the page broke 48.8% over two lines | Numbers stay whole. |

## Not done

`ITS VALUE` still [misses its aim](values-stay-home.md#cost) with attrition and a breakdown. On a busy machine, with 40,000 patients at three sites, it took 1.0 times the nearest query's CPU for a count, and 1.6 times with those.
No method had a tenth of a short profile, so tuning will hardly close that. Keeping the passing instants between rounds might, but they would have to be charged to the query's memory.
