# Timelines by code, by patient, or by moment

The cursors described here have since been replaced: see [reading by sweeps](reading-by-sweeps.md).

**Problem.** A query touches a few codes and most patients, but the slowest queries name whole code systems or thousands of codes. Queries may read 6 bytes an event.

**Options, all built** (`experiments/storage-layouts`, which checks that they read the same instants). One site of 31.6 million events and 132,000 patients, 500 benchmark
queries, milliseconds of one thread's CPU as mean / p99. The machine, a 32-core AMD EPYC, was at a load average of 90 to 150, so the times are high; the layouts took
turns on each query, so they were slowed alike.

| Layout | Bytes an event | Everyday | Heavy | Adversarial |
| --- | --- | --- | --- | --- |
| **By code, as postings of moments** | 4.87 | 2.4 / 9.3 | 32 / 117 | 28 / 66 |
| By code, each row with its time | 5.57 | 2.4 / 14 | 342 / 1,843 | 46 / 128 |
| By patient and code, behind a code index | 7.39 | 17 / 98 | 259 / 1,140 | 189 / 310 |
| By patient and time, behind a code index | 8.26 | 55 / 274 | 513 / 2,233 | 428 / 652 |
| `live`: the first, after 1% of live writes, uncompacted | 4.95 | 3.5 / 13 | 49 / 168 | 37 / 97 |

By patient loses everywhere: the index says who has a code, but a value filter must visit each of those patients, and each visit is a cache miss or a scan. Plain by-code
timelines tie on everyday queries, and find who has a code faster (0.35 ms against 0.61), but a wide selector must gather and sort. With moments it is an OR into a bitset.
That decides the tail, so moments stay. The rivals had no round of tuning, and carry no versions; tuned like the winner, plain by-code would probably lead on everyday queries.

**A wrong estimate.** We expected tens of nanoseconds for each patient and selector. The first version, which read one patient at a time, took 440, and 150 an instant.
The price of storing times once is that a narrow selector's times are scattered, and nearly each is a cache miss.

**A wrong guess.** We blamed `MemorySegment`'s checks. Side by side, an everyday query took 3.5 ms through it, 3.6 through a `ByteBuffer` and 3.3 through `Unsafe`. With the
optimizing compiler off, though, the buffer took 1.3 ms where the segment took 2.1 (on a smaller site), and many JVMs start cold. Reads go through buffers over the mapping.

**What helped.** Telling the cursor its patients in advance, so that it finds a batch's moments first and then fetches all their times in one short loop: 165 to 225 ns a
patient and 57 to 78 an instant, in different runs under load. That is still short of the aim. In the same change, presence for wide selectors moved onto the cached bitset and whole
code systems got stored rollups; heavy queries' presence fell from 23 ms on 26 million events to 6 ms on 32 million. Those additions cost 0.54 bytes an event.

**Rollups under corrections.** A bitset cannot say whether a moment survives a retracted row. Counts that saturate were rejected on paper, because a correction tends to hit
several rows of one visit. So a rollup keeps each set moment's exact count.

**Left on the table.** Fetching times is still a quarter to a third of the profile. Storing times beside the postings of mid-frequency codes would remove those misses, but only
1 byte an event is left of the 20.

## Times without a directory

Once segments were [copied into memory](damage-under-a-running-node.md), their layout there no longer had to be the one on disk. A profile showed that fetching times was still 30% of storage's work,
and a third of that was finding each time's block in the column's directory: a second cache miss. Times are now repacked at one width when a segment is opened. In the same change, values of up to
18 bits are compared several to a word, and cursors pass over the patients for whom a segment has nothing.

`Reads 600000 moments live`, 400 queries, mean ms, each pair of JVMs running at the same time at a load average of about 100:

| | Everyday | Heavy | Adversarial |
| --- | --- | --- | --- |
| Before | 2.13 | 30.9 | 27.5 |
| After | 1.85 | 24.5 | 21.3 |
| Before, with live writes | 2.76 | 44.7 | 33.5 |
| After | 2.40 | 38.5 | 26.0 |

**What did not help.** Handing a cursor's buffers from segment to segment, decoding two postings a load, listing a bitset's bits eight at a time, and scaling times in the loop that fetches them,
tried together: 1.80, 23.4 and 20.5 ms became 1.81, 25.3 and 21.2. All four were dropped. The largest cost left is one miss for each time, 18% of the profile.

## Reading by rows

**Problem.** At full size, reading timelines was 42% of a replica's query CPU. The aim was to halve it.

**Method.** `Reads` asks every selector for every candidate, which real rounds do not. So we recorded the requests that 400 benchmark queries sent to the three largest of 60 sites (600,000 patients), and replayed only their
calls to storage. The stores had taken 400,000 live writes, and so had kills, small segments and a tail. JVMs running side by side differed by 10% for no reason, so the variants ran in one JVM and took turns on each query.
Classes of queries then repeated within about 5%, and single shapes within 15%. That harness was not kept.

**What a miss costs.** On this machine a cache miss takes 240 ns alone. Among others it takes 7 to 12 ns in huge pages, and about twice that in small ones. How many overlap depends on the length of the loop: fetching scattered packed times
took 23 ns each when the loop also decoded them, and 12 when it only loaded words and a second loop decoded.

**The design.** The cursor went by patients: for each selector and segment it found every asked patient's range of moments, so four small segments cost as much as the large one. Presence turned each row's moment into a
patient, a miss each. Both need a row's patient, so segments now keep that in memory, one number for each run of rows: 0.7 bytes an event, and about 6 ns a row when a segment is opened. A cursor now scans a selector's rows against a set of patients.
The same column made it cheap to correct stored bitmaps for dead rows, so presence became exact.

Mean ms of one thread's CPU. The last row has later rounds than the others, which ask less, so it has its own "before".

| | Everyday | Heavy | Adversarial |
| --- | --- | --- | --- |
| Before | 6.6 | 79 | 62 |
| By rows | 3.9 | 74 | 50 |
| With loads in loops of their own, and repeats dropped while decoding | 3.6 | 66 | 49 |
| With filters' outcomes cached between rounds | 7.1 became 3.4 | 71 became 55 | 63 became 47 |

`Reads 600000 moments live` shows less, side by side: 1.72, 23.2 and 20.2 ms became 1.15, 21.0 and 16.0, and after live writes 2.31, 38.1 and 26.6 became 1.47, 34.0 and 21.0.

**So the aim was met for everyday queries, and missed for the rest.** Lists of 400 to 15,000 codes and chains of 12 to 60 steps gained 16% at most, and some nothing. Their profiles are flat, and no longer mostly misses: a wide selector costs 2.4 ns an instant to decode,
1.5 to bring in, and about 35 ns a patient. A chain fetches up to 2.5 times the instants that it reads, because a window is fetched before anyone knows which patients will reach its step. What is left needs vector instructions, which are still
an incubating module in Java 25, or a matcher that asks for less than a whole timeline.

| Tried | Outcome |
| --- | --- |
| Raw addresses in place of checked buffers | 10% faster. Refused: a read after a view has closed would crash the node or give a wrong answer. |
| Buffers with bounds but no check for being closed | No gain |
| Every allocation in huge pages | 2%, for up to 2 MiB wasted on each |
| Fetching patients with over 1,024 instants only when they are read | No gain, though we expected a quarter for chains |
| Small segments in windows of their own | No gain |
| Two postings a load; no prefetching where most patients are asked; smaller batches | No gain |

**Two mistakes.** The first cost model forgot that a rollup decodes no rows, and sent `"LOINC:*"` through its postings at four times the cost. And scanning neighbouring short series as one range put one patient's rows
of two codes in one group, out of order. The model test caught that at once, but the commit had gone in before its result was read.

**At full size** the first version made nearly half of a replica's garbage, as every cursor grew lists of its own. Those that live only within one call now belong to the thread.

## Checkpoints

Writes wait only while the current state is pinned in memory, and the files of any staged load are linked. The rest happens beside them: segments are linked, the tail
becomes a segment of the checkpoint's own, and the patients added since the last checkpoint go into a new file, which absorbs the earlier ones that are
at most twice its size. A site takes a checkpoint after 50,000 entries or 4 MiB of log, or when compaction has replaced 2% of the last one.

## Figures of the store

Measured with [`experiments/storage-layouts`](../experiments/storage-layouts/README.md) at commit 5ab1ec5, on the largest synthetic site (12-character random ids, 3.1 events a moment).
Times are one thread's CPU on a 32-core AMD EPYC shared with other work, at load averages of 20 to 80, from one run each.

| What | Figure | Arguments |
| --- | --- | --- |
| Disk | 19.0 bytes an event | `Loads 300000 4` |
| Building segments and checking ids | 0.6 to 0.9 µs an event, without parsing | The same |
| Checking the ids of a file that is loaded again | 1.0 µs an event | The same |
| Adopting 4 million events, while writes wait | 8 to 33 ms | The same |
| A live write into 120 million events | 6 to 8 µs an event; 0.6 to 0.8 ms until the id locators are built | `Writes 240 500000` |
| Eight loads of 500,000 events into those, in wall time | Prepared together in 0.4 to 0.5 s, and adopted in 8 to 11 ms in all | The same |

Storage's share of a query, in core-seconds scaled to 9 billion events, from [`experiments/storage-reads`](../experiments/storage-reads/README.md) at commit 7187490 on the same machine.
Live writes are 5,000 events a second, a quarter of them corrections. Memory is 8.5 bytes an event, or 5.5 at a site that records only dates, and leaves out the locators.

| Store | Everyday | Five heavy shapes |
| --- | --- | --- |
| As loaded | 0.50 | 7.5 |
| After an hour of live writes | 0.56 | 7.3 |
| After 36 hours, shortly before they are merged | 0.72 | 10.4 |
| Merged | 0.58 | 8.1 |
| Merged, on a snapshot from a day before | 0.80 | 16.5 |

Details cost this, in bytes an event. `Sizes 4000000` copied each public data set's patients to fill a segment, with ids of 14 characters. Memory leaves out the locators, visits, the index of frequent series and the copies of times.
Copies add no variants, so a real site of that size has more.

| Data set | Disk without details | With | Memory without | With |
| --- | --- | --- | --- | --- |
| Synthea27 | 18.1 | 19.9 | 2.9 | 3.3 |
| MIMIC demo | 18.0 | 20.1 | 2.9 | 4.3 |
| GiBleed | 19.1 | 22.4 | 4.2 | 5.3 |
| The ATLAS test data | 21.7 | 24.6 | 7.3 | 9.6 |

Small segments cost more: 21.7 bytes an event when they average 60,000 rows. So do ids with a larger alphabet, values that are not decimal, and rows written live, whose
births take 3 to 4 bytes each until their versions expire.

## The sections of a segment


A segment is little-endian. Rows are sorted by code, unit and moment. Retractions have the empty code.

```
body = (section, padded to 8 bytes)* end:u64* count:u64
```

| Part | Sections | Class |
| --- | --- | --- |
| Header | Which optional parts follow (1 details, 2 visits, 4 patches), and 8 if rollups leave out the rows that have kills; how many withdrawn parts up to its newest stamp it is known to lack; the heap that ended it early, if any | |
| Ids | The bytes used; each id's bytes as ranks among those; the usual length; each start's drift from a multiple of it | `IdColumn` |
| Id index | Rows; (rest of key, row) sorted by the top 36 bits of the id's XXH3; each bucket's first entry | `KeyIndex` |
| Revisions | One column; optionally its patches | `PatchedColumn` |
| Visits, optional | Each row's number within its patient, or 0; each slot's first visit; the visits' ids | `Visits` |
| Births | Oldest and newest stamp; one column, to which `adoptedAt` is added; optionally its patches | `PatchedColumn` |
| Kills | Each block's first kill; row within the block; stamp | `SparseColumn` |
| Moments | Header; each slot's patient, unless they are consecutive; each slot's first moment; which moments start a slot; each slot's rows; (time - origin) / step | `Moments` |
| Series | Codes, and a hash table of them; units; each series' unit, first row, patients and valued rows; bitmaps of slots for the frequent ones | `SeriesTable` |
| Postings | Each row's moment | |
| Values | Order-preserving integers; for each block, its decimals or "float bits", and whether its base means "no value" | `ValueColumn` |
| Rollups | Ranges of series; for each, a bitset of moments, set bits before each word, rows at each set bit | `Rollup` |
| Details, optional | Each series' forms; each row's place among them; end distances; texts, shapes, tags and [their index](tag-layouts.md) | `DetailColumns` |

Patches are laid out as kills are, and each replaces one row's number. Queries never read the ids, their index or the revisions. Nearly every column is a `PackedColumn`: blocks of 64 numbers, each stored as its distance from the block's
smallest, so any number is read without its neighbours.

```
column = word:u64* (base:i64 layout:u32)* blocks:u32 size:u32        layout = first word * 128 + width in bits
```

The column 1000, 1003, 1001, whose bytes a test pins:

```
1c00000000000000 0000000000000000    64 fields of 2 bits: 0, 3, 1, then padding
e803000000000000 02000000            base 1000; first word 0, width 2
01000000 03000000                    one block, three numbers
```
