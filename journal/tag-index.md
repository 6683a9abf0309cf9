# An index of concepts' tags

[Segment version 4](tag-layouts.md#what-was-built) has since replaced this index by a stored one, of values and not hashes.

## The problem

ATLAS's concept sets go by id, so each asks every code for the tag `standard_id`. The store answered by reading the tags of every form of every series, twice: once to select, and once to look for amended rows.
On generated OMOP of 53 million rows, that had 97% of a site's samples, and a definition of one concept did not finish in 90 s. With 8,000 patients, 5 of 26 definitions got no answer.
Our benchmarks missed it, because their events have two tags at most.

## Options

| Option | Outcome |
| --- | --- |
| An index on the heap, built at first use | A prototype. The first query stalled for over 20 s at 79 million events, and no budget counted it. |
| Drop the branch that finds rows without ids by their codes | Twice as fast again at the median in that prototype, but it loses the rows that release 0.2 loaded, and corrected codes. Rejected. |
| Write the index into the segment | Old segments need one built in memory anyway, and [the next format](tag-layouts.md) replaces the dictionary that it indexes. So it would have been a version of the format for a few weeks. |
| Index every tag | By estimate 14 bytes an event, most of it for care sites and specialties that nearly every large series has. Not built. |
| **Index six tags, off the heap, when a segment opens** | Chosen. |

The six are those that nearly follow from the code (`ConceptTags`). A value that one series in 32 has gets a bitmap. The others share one packed, sorted list of hash and series, so no text is stored twice, and a set's sorted hashes are merged with it.
A hash may bring a series too many. That costs only time, since the filter is still resolved for each series that is found.

A further bitmap for each key marks the series whose rows differ in it. That has two uses. A series that is not marked is resolved once, and not for each form. And the index can say which series may *lack* a value.
So the branch for rows without ids finds no series at a site that has none, and costs that site nothing in its segments. That gives what the rejected option gave there, and loses nothing.

Three more changes were needed. Each was found by a profile after the one before.

- **Long lists are walked from the index.** A set of 100,000 codes, united with "any code", is 200,000 ranges. If the index leaves fewer series than there are ranges, each series looks up its range.
- **Filters are combined once for each pair**, and not for each range. Comparing two compared their whole sets of ids.
- **Forms that agree in what a filter reads are resolved once** (`FormFilters`).

A tail has no index. Each row keeps the hashes of its six tags from the first time that it is asked, and is unpacked only if one is in the set.

## Results

20,000 patients, 15.5 million events and a vocabulary of 6 million concepts, at four sites of one replica with heaps of 3 GB. Every 18th definition of the PhenotypeLibrary, 62 in all, with attrition and breakdown and a limit of 9 s.
All counts equal those of Circe's SQL on DuckDB. These are single runs on 32 virtual cores that other work overloaded.

| Segments | Load average | p50 ms | p90 ms | Most ms |
| --- | --- | --- | --- | --- |
| Of release 0.3.0, just after a start, while compacting | 18 | 149 | 1,249 | 5,397 |
| Freshly loaded, first queries | 83 | 308 | 1,732 | 8,187 |
| The same after live writes of 9,000 such rows to each site, with more going on | 70 | 231 | 1,088 | 4,529 |

The slowest is definition 1033, with 109,000 descendants. Its time goes to expanding, sending and flattening the set, and not to the index.

The index takes 4.0 bytes an event here, which `queryBytes` counts. Opening a segment takes 0.82 µs a row, for 0.48. Building it has 7% of a site's samples in a load.
Flat events were no slower. In two alternating runs of `experiments/query-path` on 120,000 patients, everyday shapes took 13.4 and 12.2 scaled core-seconds, against the release's 18.1 and 13.3. Heavy ones took 71 and 70, against 75 and 76.

## What went wrong

- I first bounded the remembered bitmaps at 64. Definition 1289 unites 35 sets, so they were forgotten and made again for every series, and it ran out of time. With the bound in bytes it takes 2 s.
- I took `EXCEPT` for rare, and let it decode every form. But a plain filter on `"*"` holds one, for vague births.
- The random test passed with a wrong bitmap of the series that may lack a tag, because a concept set's other branch always found the same series. It now asks for that alone.
- A load reserved memory as if its events had no tags: a seventh of what these take. It is now charged for each segment that it has written.

## What is left

A filter on any other tag, over all codes, still reads every form, on one thread for each 32,768 patients. That took 13 s at a site of 7 million events on the overloaded machine. A tag that a segment lacks altogether is found in its dictionary.
