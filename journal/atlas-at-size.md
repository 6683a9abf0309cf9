# ATLAS definitions at size

Unless a figure says otherwise, it is from a busy machine: four sites with 100,000 generated patients (50 million OMOP rows), and 488 definitions from the tuning two thirds of the PhenotypeLibrary, asked once each as the page asks, after 245 others. CPU leaves out the compilers. Counts, attrition, breakdowns, unmatched codes and notes stayed the same through every change, for all 733.

## The problem

On one machine we were 3 times ahead of Circe on DuckDB, and wanted 10. A definition cost the sites 155 ms and the gateway 73.

The first run on 60 sites with 3.1 billion events showed another problem, which four sites had hidden. Its median was 395 ms, but its p99 7.2 s, and 2 of 500 were refused. Nine of the 18 slowest had sent the sites 0.4 to 3 GB. A plan of 2 MB went to 60 sites for each of 24 parts, and a larger plan was given more parts.

## The floor

The page shows periods and person-years, so every entry row of every member must be read, with its end and its observation period. Where two sites know the patient, those rows must travel.

| For the mean definition | Floor | Before |
| --- | --- | --- |
| About 80,000 rows with ends. A row lies in five columns, each with a directory, so it is up to ten cache misses, at 10 ns if they overlap. | 8 ms | 55 ms, in two rounds |
| Their bytes: two small numbers of days | 3 a row | 9 |
| A concept in the plan: the gap to the next id | 1 to 2 bytes | 13 |
| Two rounds and a snapshot at 40 ms | 95 ms | |

## Abridged plans

Of those 13 bytes, 11 were codes. Half served the probes for unmatched codes, and half [rows that lack their concepts' ids](packed-concept-sets.md). Nine plans in ten are under 100 kB, and one in a hundred is over 1.3 MB.

| Option | Gains | Why not, or why |
| --- | --- | --- |
| Send the plan once to a replica, and let the other parts wait for it | Up to 8 times at 24 parts, and nothing at 3 | Each gateway picks replicas by what it has seen of them. A part would wait at a replica to which nobody is sending the plan, and with 60 sites one nearly always would. |
| Send a probe as places in its union; share suffixes | About 2.5 times | The invented codes share suffixes far more than real ones do. |
| Cut sets to the codes in the sites' totals | Large on real data | The totals are older than the snapshot. |
| Keep sets at the sites, by digest | All, the second time | Nothing the first time, which is what is timed. |
| **Leave the codes out, and send them to a site that turns out to need them** | About 10 times | One more call to such a site. |

Only the last was built. The earlier study had turned it down because "every site has rows without ids". That is true, but they are births and periods, whose codes are of other systems.
So an abridged `CodeSet` keeps its ids and its code systems. Asked about a code of one of those systems, it throws, and the site replies as if it lacked the plan. No rule says in advance which sites need the codes, so none can be wrong. The largest site gets the whole plan and answers the probes. Those that it leaves open go to the others in the second round, with their codes.

A site falls back if it has rows of release 0.2.0, FHIR or event files in those code systems, or one correction that changed a code. It then costs what it did before, and a round trip more. A gateway could remember such sites, and does not.

The first version fell back at every site with live writes, which the test on a store and then a run under writes showed. The tail looked each row's code up before it had seen that the row has ids, tested the tag `source` before `has_ids`, and looked every tag's value up before its key.

## What each change gained

Shares are of one site's or the gateway's samples, before and after.

| Change | Before | After |
| --- | --- | --- |
| No matching at home when periods are wanted. A member was read again anyway, and so was anyone with an observation period at two sites. | 23% of a site | 0 |
| Ends and tags are looked up link by link for all rows of a step (`RowForms`), and a segment remembers its mixes of tags. | 37 ms of the sites' second round | 25 |
| A count in a window scans it, and builds trees only if that takes over 48 looks a row (`WindowScan`). | 6.9% of the gateway | 2.9% |
| A span's cover takes one sweep if there are no local dates, not two or four. | 2.0% | 1.2% |
| Rows with ends travel in days where they can. | 433 kB of summaries | 298 |
| Those five together | Sites 139 ms | 100 |
| An entry with several branches needs one of their rarest sets (`RarestCover`). | Definition 254: 3.8 MB | 1.8 |
| Abridged plans, with one site in four still getting the whole | 978 kB of requests | 373 |
| The bitmaps of tables and of rows without ids are kept for each segment. With the two above: | Sites 100 ms | 79 |
| Matching at home is back where most who enter lack a rule's rare set, and `FIRST` is known not to empty a stage. I had missed that home matches settle those who count only for attrition. | Definition 1228: 2.8 MB | 0.24 |
| A set's ids are merged with an unpacked block, and not each searched for (`SortedCursor`). | 5.9% of a site | 4.3% |
| With a tail of live writes: no selector looks at retractions, and no query unpacks corrections again. | Sites 91 ms | 83 |

Three more changes shorten the wait and not the work. The answer was flushed to the socket after each of its 35 counts, which is Jackson's default. The notes' codes are now looked up while the sites work. A site's task had 8,192 patients, which is 25 ms for rows with ends, and now has an eighth of that.

The guess at a query's cost grew with the root of its events. Periods cost about 2 µs for each patient who is read and 0.3 µs for each row, so the guess for a definition of all visits was 25 times too low. It is now linear for periods.

## Results, and what is left

On an otherwise idle machine with 211 million rows, we are [6.4, 8.3 and 8.9 times ahead](../docs/benchmarks.md#on-one-machine) at the median, at p90 and in CPU. The goal was 10.
That is not all the gain of this work. The earlier 3.6, 2.6 and 3.0 were on a quarter of the rows, after a warm-up on only 30 definitions, and the old code was not timed at this size. The machine's cores also waited 350 s for their host during the one run with DuckDB, which used 2,080.

- **The median is mostly fixed cost.** A light definition takes the gateway 25 ms of CPU. Two fifths of that is in its 256 ranges, each with a few patients, and no other step has a tenth.
- **Compiling.** Four new sites compile for 250 ms a definition during their first 250, and still for 24 ms during the next 500. A node's own warm-up has no definition.
- **Large sets are expanded on one thread**, which is much of the wait for the slowest tenth.
- **Every replica that serves a part resolves the sets in all its segments.** That was a quarter of the largest of 60 sites.
- **Definitions that enter at every visit** send every visit of the patients whom two sites know: 16 MB here for number 346.
