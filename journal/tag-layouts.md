# How to store OMOP's tags

This is a measured design. None of it is in the product yet. [The prototypes](../experiments/tag-layouts) print the bytes and the kernels' times.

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
On 79 million such events, resident memory grew by 61 bytes an event and disk by 68, before [the index of tags](tag-index.md) added 4 in memory. The manual's figures are those.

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

## The plan

### Format: segment version 4

Only `DetailColumns` changes. Ends, and the other sections, stay as they are.

```
details  = Words, Concepts, RowTags, ends
Words    = stems:TextColumn, firstWordOfStem, ending          sorted by key, stem and number; ending -1 is none
Concepts = firstFormOfSeries, formOfRow, templateOfForm, otherSeriesOfForm,
           (wordOfForm, firstPostingOfWord, formOfPosting)*    one for each key with many values; postings only for ids
           templates, and TagIndex's bitmaps of series
RowTags  = setOfRow, firstWordOfSet, word, (key, wordOfRow)*   the last for keys that were moved out
```

A form keeps its `Dating` and bound in its template. A number with a leading zero leaves that zero in the stem, so every text comes back exactly. The concept's keys are `ConceptTags`, with `standard`, `unit`, `unit_id`, `range_low` and `range_high`.
If real ranges vary within a concept, they only make more forms, as they do today.

### Classes

- `segment.Words`, `ConceptForms` and `RowTags`, each with its writer, replace `VariantDictionary` for new files. The writers keep numbers in `NameTable`s and off the heap, never objects, so `RowBuffer` fills to 4 million rows within 96 MB.
- `DetailColumns` becomes an interface with `variant(series, row)`. The old class stays as its reader of versions 1 to 3, with `TagIndexBuilder`.
- `TagIndex` keeps its four questions, and answers them from the postings. `TagSieve` and `SeriesFinder` stay as they are.
- `FormFilters` resolves a filter for a form, and leaves the row's tags open. For them it makes a new resolved filter, `EventFilter.InSets`: a bitset of set numbers, worked out once for each segment. `SegmentView.passing` tests it. A test that reads both parts, such as `TagOrElse`, falls back to resolving each distinct pair of form and set.

### Old segments

They open whole, as now. `CompactionPolicy` gains a last rule: when idle, merge neighbours of an old version, up to a full segment. A merge already keeps every row's id, revision, birth and kills, and swaps files without a new stamp. So no snapshot changes, and replicas may do it at different times.
`StoreView.digest` must be the same before and after, at every version that is kept. A segment of version 4 says in its header whether a limit ended it early. The policy leaves such ones alone, also after a restart.
Replicas copy each other's files, so no replica may write version 4 until all of its site can read it.

### Plans

For definition 1033, a site spent 53% of its samples flattening the same set for each filter that wraps it, and 23% in its segments. The gateway spent 38% expanding and respelling it, 19% summing its totals and 12% encoding it.

- Make a concept set one selector, with its ids as a sorted array of numbers, sent once as gaps. The sites merge it with `Words`.
- Send its codes only to a site that says it has rows without ids. `TagIndex.mayLack` already tells.
- Resolve a selection's segments in parallel. Today one thread does all of them for up to 32,768 patients.
- Give `AS WRITTEN` its ends from the template's table and the column of ends, without building events.

### Three people

| | First | Then |
| --- | --- | --- |
| Format | The interface of `DetailColumns`, landed at once. Then `RowTags`, and a writer without objects, on today's dictionary (C with H). | `Words` and templates (E). The rewrite of old segments, tested on files of each release. |
| Queries | The generator and the library in `bench`, with a third kept back. Concept sets as numbers. | `InSets`, parallel segments and `AS WRITTEN`. |
| Loading | The collector's settings. Small segments join groups of ids. | Two dictionaries in the event streams and piles, one for concepts and one for rows' tags. A first load skips the spool. |

Both steps of the format must land before a release, or it takes two versions. `TagIndexTest` and `StoreModelTest` already hold any layout equal to a scan. Add a key with a value for each row to both.
