# How to store OMOP's tags

Segment version 4 came of this. The first half is the study made beforehand, in which "today" is version 3. [What was built](#what-was-built) differs from its choice in several ways. [The prototypes](../experiments/tag-layouts) print the bytes and the kernels' times.

## The problem

An event of realistic OMOP takes over 60 bytes of memory, and a flat one 14. Loading runs at 38,000 rows a second, and grows with the square of a site.
The aims are 22 bytes of memory and 30 of disk, and then 14 and 20. For loading they are 200,000 rows a second on 8 cores, and then 500,000.

The data is generated: 20,000 patients, 10.4 million rows and 15.5 million events at four sites. Its tags are few and regular. A reference range follows from the concept, and a specialty from the visit.
Real data will have more variety in both, and free text. So the design must not fall off a cliff when a tag has many values.

## Where the bytes go

Bytes an event. The first column is the four sites as they are. The others are the largest site's first patients, written as one segment by today's writer with its limit on the heap lifted.

| | 178 segments of 87,000 | 500,000 | 4 million | 4 million, concepts' tags only | 4 million, no tags |
| --- | --- | --- | --- | --- | --- |
| Each variant's list of words | 16.4 | 15.8 | 12.1 | 1.5 | 0 |
| The words' texts | 13.9 | 8.0 | 2.9 | 2.9 | 0 |
| Variants, forms and each row's form | 3.7 | 3.3 | 2.6 | 0.8 | 0.3 |
| Series: codes and their table | 8.5 | 4.7 | 1.7 | 1.7 | 1.7 |
| Times, values, ends, visits and rollups | 6.2 | 5.8 | 5.8 | 5.8 | 5.8 |
| Ids and their index, visits' ids | 16.0 | 15.8 | 15.8 | 15.8 | 15.8 |
| **Disk** | **64.7** | **53.3** | **40.9** | **28.4** | **23.7** |
| **Memory**, as `queryBytes` | **54.3** | **41.5** | **27.7** | **15.2** | **9.6** |
| The writer's heap, MB | 94 | 459 | 2,550 | 339 | 36 |

Memory also holds the ids' locators, 2.5 bytes. A segment under 262,144 rows holds its whole id index instead, 5.1 bytes.
On 79 million such events, resident memory grew by 61 bytes an event and disk by 68, before [the index of tags](tag-index.md) added 4 in memory. 

There are two causes.

1. **Segments are small.** The writer keeps each variant as objects, and ends a segment at 96 MB of them. Each segment then repeats the codes and ids of 22,000 series. That costs 27 bytes of memory.
2. **A variant joins two independent things.** There are 317,000 forms of concepts and 1,300 sets of a row's own tags. Joined, they make 1.6 million forms, and each lists a dozen words. That costs 11 bytes.

I expected the second to be nearly all of it. But with today's dictionary, large segments alone save twice what the split alone does, and neither reaches 22.

## The floor

By entropy, an event needs 1.7 bytes for its series, 0.15 for its form and 0.7 for its own tags. Today's moments, values and ends add 1.8. That is **4.3 bytes**, before visits, indexes and dictionaries.
On disk a derived id is 84 random bits, and its index 41 more. So 15.6 of any total are ids, and **20 bytes of disk cannot be reached by storing tags better.** It needs shorter ids, or an index that holds the id's leading bits in their place.

A concept set need not touch rows to be resolved, so its floor is one cache miss for each id that the segment has. Testing a packed column takes 0.2 ns a row, which is under a cycle.

## Options

Bytes an event, for tags and row codes, by the segment's rows.

| Option | 90,000 | 500,000 | 4 million | |
| --- | --- | --- | --- | --- |
| A. Today's variants, without the index | 31.8 | 26.5 | 17.2 | |
| B. A column for each of the 28 keys, and no forms | 12.1 | 11.1 | 9.5 | The simplest, but each row repeats its concept. |
| **The concept's part** | | | | |
| C. Forms that list their words, as today | 19.1 | 12.4 | 4.7 | Almost no new code. |
| D. Forms as six columns, words as text | 6.3 | 4.0 | 1.7 | |
| **E. The same, words as a stem and a number** | **2.9** | **2.0** | **1.0** | `OMOP:201826` takes 2 bytes. |
| **The row's part** | | | | |
| F. A column for each group of keys, 13 here | 3.3 | 3.3 | 3.3 | 2.4 of it is the blocks' directories, mostly for rows that lack the tag. |
| G. Fixed fields for each table | 1.3 | 1.2 | 1.1 | Computed, not built. It needs to know OMOP's tables. |
| **H. One number for the set of a row's own tags** | **1.2** | **1.1** | **1.0** | |

A and C are net of the forms that a segment without tags has anyway. In D and E, a form is a *template*, four word numbers and one other series. The template holds the tags with few values, and says which of `source`, `standard` and the row's codes are the series' own code or that other one. Sixty templates covered the site.

I had expected F to win, as the usual columnar answer. It loses on bytes because the tags are sparse.

Time on one core, in a segment of 4 million rows:

| Work | Way | ms |
| --- | --- | --- |
| 73, 5,000 and 100,000 ids | Today's index of hashes | 0.011, 0.40, 3.2 |
| | Sorted numbers, and postings | 0.014, 0.30, 2.9 |
| | Sorted numbers, and a scan of the forms | 0.84, 1.0, 2.3 |
| One specialty, over all rows | A, comparing word numbers only | 254 |
| | F | 1.0 |
| | H, against a bitset of sets | 11 |

So postings pay for the usual small set, at 0.2 bytes an event for each key. H filters eleven times slower than F, for a third of its bytes. That is the one real trade-off. ATLAS tests a row's own tags only on the rows of a concept set, so I chose bytes.

## The choice

**E with H, in segments of 4 million rows, and F for any key with many values.** Adding up the measured parts gives 11.7 bytes in memory, or **14.2 with the locators, and 25.8 on disk**. That counts postings for both ids, at twice the 0.2 bytes of one.
At 500,000 rows it is 18.8 and 30.4. C with H would give 18.7 and 29.4 at 4 million rows, so it is a safe first step that meets both lower aims.

H is a cliff by itself: one tag with a value for each row makes a set for each row. So the writer counts each key's distinct values. While the sets number over a sixteenth of the rows, it moves the key with the most values into a column of its own. That rule has not been measured.

## Where a load's time goes

On 32 overloaded cores, the command took 78 µs of CPU a row, or 95 while it was profiled. The sites took 57. At 200,000 rows a second, 8 cores have 40 µs for both.

| Process | Share | Work |
| --- | --- | --- |
| Command | 137 s of 378 | Paused for garbage collection. Its launcher allows 128 MB of young heap and two collector threads. |
| | 33% of samples | Converting rows. Making their maps of tags is a third of that. |
| | 19% | Encoding events for the sites. Variants are four fifths of that. |
| | 10% | Encoding and decoding the piles. |
| | 7% | Reading the vocabulary's concepts. |
| Largest site | 18% | Decoding events: once from the request, and again from its own spool. |
| | 18% | Encoding them into that spool. |
| | 20% | Writing segments, over half of it the variants. |
| | 15% | `IdJoin.joinDirectly`, because small segments join no group of ids. This is the square. |
| | 9% | Filling the buffer, mostly hashing variants. |
| | 9% | Opening each segment twice, mostly for the index. |

So the joined variant costs time as it costs bytes. Every stream has a dictionary of variants, which hardly ever repeat. Today's writer takes 5.9 µs a row at 4 million rows, and 3.0 without tags.
Splitting the variant in the model and in the streams should remove about half of the sites' work and a third of the command's. That leaves some 80 µs, so **the layout alone will not reach 200,000 rows a second.** The collector's settings and the spool must change too.

## What was built

`DetailColumns` gives the bytes. E and H stayed, and these parts of the plan did not.

| Planned | Built | Why |
| --- | --- | --- |
| Words of a key and a value. A form names its row codes as "my own series" or "that other one". | One dictionary of values, whatever their keys, with row codes and sources in it. | `source` and a row code are then one number anyway. It takes the same bytes, and knows nothing of OMOP. |
| Forms as six fixed columns, and sets with a column for each key that was moved out. | One structure for both, `TagLists`: a template, and slots for the keys with most values. | The data decides which keys get slots, for forms too. A column for each key would have been a cliff for thousands of rare keys. |
| Tags are always split. | If the rows' own tags add fewer forms than a sixteenth of the rows, the forms hold them. | A hospital's tag that follows from the code cost a row nothing before, and still does. |
| An interface, with the old dictionary as a second implementation. | `OldDetails` feeds the new writer when an old segment opens. | Queries have one path, and an old segment takes 24 bytes of memory at once, for 56. Opening it takes twice as long, until it is rewritten. |
| The index says which series *may* pass, and each is then resolved. | `TagSieve` splits the series into parts, each with what is left of the filter. | The index is exact, since it holds values and not hashes. For a plain concept set nothing is left, so no form is read. |
| A bitset of sets, worked out for each segment. | `InSets` works a template out when a row first has it. | The rows of one concept set have few of the templates. |
| No replica writes version 4 until its whole site reads it. | Nothing. | This upgrade stops all nodes anyway. |

The writer numbers texts and lists of numbers in tables off the heap (`DetailNumbers`). A merge translates numbers, and builds no map of tags. Replicas with heaps of 512 MB wrote segments of 2.4 to 4 million rows, which was all that their loads allowed.

### Merges that gain nothing

A merge that ran out of room ended its segment in the middle of a range of patients. Its outputs overlapped, which asked for the next merge. A mark in memory stopped that, until a restart.
Storing the mark would have kept the overlap for good. So now the merge drops what it has collected, cuts the range, and begins again. Its outputs never overlap, and the policy needs no notion of siblings.
Such a segment stores the heap that its writer had, and counts as full until twice that is spare. A plain flag would have kept the small segments of one busy minute for ever.

## Results

[`TagTiming`](../experiments/tag-timing) on 3 million events of `generate --library`, which the design was not made on. Three alternating runs on an idle machine of 32 AMD EPYC cores. Times are CPU: the median, and the worst run.

| | Version 3, at 63fa3fe6 | Version 4 |
| --- | --- | --- |
| Segments | 35 | 1 |
| Bytes an event: memory without the locators' 2.5; disk | 52.7; 63.2 | **12.2; 26.5** |
| Writing, µs a row | 5.6 (6.7) | 2.8 (3.1) |
| Merging | 5.4 (5.9) | 1.7 (1.7) |
| Opening | 0.52 (0.60) | 0.05 (0.05) |
| Opening a segment of version 3 | 0.81 (0.99) | **1.5 (1.6)** |
| Reading and hashing whole events | 2.4 (2.7) | 2.4 (2.5) |
| Finding the patients of 73 plain codes, ms | 1.7 (1.9) | 0.25 (0.28) |
| Of 73 concepts | 10.8 (14.0) | 0.24 (0.25) |
| Of 5,000 plain codes | 8.5 (10.0) | 3.1 (3.5) |
| Of 5,000 concepts | 208 (239) | 2.3 (2.4) |
| The same at some care sites | 256 (270) | 4.3 (4.3) |
| The same over their reference range | 420 (576) | 10.9 (11.3) |
| Of every row, by its type | 928 (996) | 20 (25) |

The rows for plain codes show what large segments gain by themselves: 3 to 7 times. The rest of a concept set's gain is the exact index. A filter on a row's own tag takes 7 ns a row, where the floor is 0.2.

The figures below are single runs on a busy machine, with the study's data.

- Four sites with 15.5 million events took **16.9 bytes an event of resident memory** more than when they were empty, after a restart, and 26.8 of disk. Of that memory the store counts 15.2.
- The same sites as release 0.3.0 had loaded them went from 178 segments to 8, in three or four merges each. All 62 definitions kept Circe's counts meanwhile. A restart then merged nothing.

| Tags of 3.9 million rows | Segments | Memory, version 3 | Version 4 | A filter on every row, ns a row |
| --- | --- | --- | --- | --- |
| Two | 1 | 9.89 | 9.90 | 10, for 33 |
| OMOP's | 1 | 55.8 | 12.1 | 7, for 780 |
| With a reference range for each measurement | 1 | | 13.1 | About 1,000 for each distinct range |
| With a numbered value for each row | 2 | 89 | 17.4 | 300 as a number, for 3,400 |
| With 14 random characters for each row | 2 | | 35.1 | 23 by value; 1,100 as a number |

A segment without details is 8 bytes longer than before, and otherwise the same.

### What went wrong

- `NOT IN` on a value for each row took 330 ns a row, because it decoded each. It is now the negation of a comparison of numbers.
- Half of a merge's copying was looking each row's visit up by its text. Rows come by series, so the last visit never repeats. With that and a prefetch, a merge went from 3.4 µs a row to 1.9 on the busy machine.
- I gave a bitmap to values that one series in 32 has, as before. `table=measurement` fell just short, so every query rebuilt its bitmap from the list. The 32 most common values now get one.

### The goals that were missed

**Memory is 14.7 counted and 17 resident, and the goal 14.** Tags now take 2.9 of it: 1.0 for rows' templates, 0.4 for rows' forms, 1.0 for the forms and 0.5 for the index. The larger parts are older: moments and postings 3.0, visits 1.7, series 1.7, and locators 2.5.
Visits look the best next step, since most rows of a moment share one.

**Disk is 26.5, and the goal 20.** Ids take 10.5 and their index 5.1. Three ways were weighed, and none was built.

| Way | Saves | Costs |
| --- | --- | --- |
| Deflate the sections that are held in memory | 3.1, measured with zlib at level 1 | 0.27 µs a row to write, and twice the time to open |
| An index of row numbers and a few check bits | About 1.8 | Locators and joins need whole keys, so each start and each load would hash every id again. |
| A key from which the id's first 36 bits follow | About 2.2, in place of the last | A random page for each id that is read, and a new key for every old segment |

The best pair would leave 21.2. So 20 needs shorter ids, and those are fixed.
