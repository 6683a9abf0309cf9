# Reading a batch by sweeps

**Problem.** The engine asks for a selector's instants for up to 1,024 patients at a time, at densities from 1 to 1 in 1,000. A query's parts and rounds each pass over the same segments, about eight times in all.
The store answered through cursors, a patient at a time. Every pass opened every series again and tested every holder. That was a third to a half of the engine's CPU, and made 6 GB of garbage for a heavy query.

**Method.** [`experiments/storage-reads`](../experiments/storage-reads/README.md) records the calls that 196 queries, each in four parts, make to the three largest of 60 sites, and replays them. The engine was the one just before commit 16ede0a.
Every variant gave the same checksum of what it read. Figures are one thread's CPU in core-ms, scaled to 9 billion events. The 32-core EPYC was at a load average of 25 to 130, which about doubles all of them.
Separate processes differed by 30% for no reason, so variants took turns on each query in one process where noted. Classes then repeat within about 10%, and single shapes within 25%.

## Result

Taking turns. "Harsh" is 18 added shapes over whole code systems.

| | Everyday | Heavy | Adversarial | Harsh | Heap for a heavy query, MB | Bytes a row |
| --- | --- | --- | --- | --- | --- | --- |
| Cursors | 1,201 | 14,666 | 21,459 | 39,068 | 6,188 | 5.1 |
| Shared sources, an index of holders, and sweeps | 706 | 11,337 | 14,036 | 32,759 | 638 | 5.5 |
| And copies of times, and tuned loops | 507 | 7,242 | 6,175 | 20,202 | 640 | 7.7 |
| Floor, estimated | 135 | 1,700 | 2,100 | 7,100 | | |

The floor is 1 ns a key and three scattered cache lines for each patient asked. In C on the same busy machine, a scattered line cost 8.4 ns among others, a line in order 2.3, and a lookup in a flat loop 0.5.
Everyday queries read 9 million keys of 4.5 million patients, and heavy ones 560 million of 46 million. **So we are still three to four times above the floor.**

## The design

What is worked out for a selector and a segment is worked out once, under a lock, and shared by every call. It takes one of three forms, much as Roaring chooses containers.

- **A frequent series is read where it lies.** Its stored bitmap ranks the holders, and a packed column gives each one's first row. The cost follows the patients asked, not the series, and it needs no heap, which matters for a chain of 60 common codes.
- **Few other rows become one sorted list.** A category has dozens of small series. Visiting each in each pass costs several dependent misses.
- **Many rows become a bitset of moments**, as before.

All three give each patient a stretch of places, so one reader serves them, and tails too. Sources' runs are merged on a stack.

## Each change by itself

| Change | Gain |
| --- | --- |
| Reading frequent series in place, against putting them in the list or bitset too | Everyday 1,018 became 550, and its heap 512 MB became 108 |
| **Times beside the postings** of frequent series, side by side with the same code without them | Everyday 597 became 480, heavy 8,921 became 6,314, adversarial 8,279 became 3,712. It costs 2.2 bytes a row. |
| Times in whole bytes, not bits | None by itself, for 0.1 bytes a row. Kept, since copying them is then one store. |
| Listing into a fixed buffer, so that the decoding loop has one index and can be vectorized; four bits listed at a time | `three-systems` 33.0 s became 26.5, and `steps-12` 15.7 became 13.4 |
| Eight bits at a time | 26.5 became 22.2 |
| Writing those eight out, since C2 made a pre-loop, a main loop and a post-loop of a constant eight | 25.3 became 21.7, and `steps-12` 14.5 became 11.8 |
| A call keeps weak references to what it prepared, in case the cache is full | With a cache of 1 MiB, `three-systems` 72 s became 35. With room, no change. |
| Bringing a segment's codes into the cache before a long list is resolved | Within the noise |

**Times beside the postings, or shared moments?** Each where it wins. Copies more than halve the dense chains, and do nothing for a code system, which must be merged by moments anyway. For all rows they would pass 12 bytes an event on real data.
So they are derived when a segment is opened, most frequent series first, until it has 9 bytes a row. The format is unchanged, and a store that has no room simply goes without.

## What failed

| Tried | Outcome |
| --- | --- |
| One fused loop over a patient's bits and times | No faster than two flat loops (20.0 s against 19.8), and slower for series (8.8 against 7.3). A buffer's checks are hoisted out of a flat loop, but were redone for each patient: about 80 instructions. |
| Prefetching each patient's lines of times first | 10% for code systems, and 7% worse for everyday queries. Dropped for its code. |
| The Vector API: compress 16 times at once (`vectors.patch`) | 20% on `three-systems` (15.8 s against 19.8), 4% on `dense-chain`, nothing on lists or everyday queries. The scalar tuning above then gained as much. Not worth an incubating module in every node, and code that is very slow until C2 has run. Only the fetch was vectorized, so a wholly vector reader may yet do better. |
| Stored bitsets for the densest codes (`bitsets.patch`) | Lists gained 12 to 20%, and an ATLAS-like shape lost 30%: noise. Setting bits is only 15% of those profiles, and the memory is better spent on times. |
| Eight series in place, not four; lists up to 1/32 or 1/160 of the moments, not 1/64 | Within 6% |

**Wrong guesses.** We expected misses to dominate, as they had with cursors. Once they overlapped, most samples lay on plain instructions: on a machine whose cores are shared, their number is what counts.
We also keyed flattened selectors by identity alone, to avoid hashing a long list in each call. Derived selectors are made anew in each call, and would have shared nothing; now identity is only the first of two caches.

## Ends, visits and local dates

A sink gets a row that decodes only what it is asked. A visit is a 63-bit hash of its id, made when the segment is opened, at 8 bytes a visit. Numbers within a segment would be smaller, but after live writes one visit lies in several segments.
A row of a few frequent series costs about 40 ns with its end if every patient is asked, and 70 with its visit; for one patient in four, 80 and 140. A row of a whole code system costs 120 to 250 (`Spans`, on the busy machine).
**The aim was tens of nanoseconds**, so only the first case meets it. Finding frequent series' rows through their index, in place of a scan (`events.patch`), turned 76 into 69, and 166 into 98 for one patient in 50: too little for a second path.
What remains is probably one miss after another for a row's form, end and visit, which a sink that takes whole columns would overlap.

Local dates are out of order only between day shifts. Each shift is therefore a selector of its own, filtered by a bit a row, and read by the usual path: 40 to 60 ns a date, preparation included.

## What is left

For a code system, fetching times and listing bits are now about a third each. The larger gain is for the engine to ask for less: `three-systems` reads 3.4 billion keys.
[Reading in parts](reading-in-parts.md) goes on from here.

## How a selector is read

A segment holds about 4 million rows of a range of patients. It numbers its distinct (patient, time) pairs, its **moments**, in that order, and stores their
times once. For each **series**, a code with a unit, it lists the moments of its rows, with their values beside them. A series is **frequent** if it has a row for every eight patients.

Opening a segment derives more, in memory only: each row's patient, and for frequent series an index from a patient to their rows. The most frequent also get a copy of each row's time,
while the segment stays within 9 bytes a row and all copies within an eighth of the machine's memory.

A query prepares each selector once for each segment and version: it finds the series, runs the filters and leaves out dead rows. A frequent series is filtered only where it is asked for. All its calls and rounds share the result, for 5 s after its last use.

| The selector has, in one segment | It is read from |
| --- | --- |
| Up to four frequent series | Their rows, where they lie. A filter or a dead row costs a bit a row. |
| Few other rows | One sorted list of their patients and moments. A tail gives such a list too. |
| Many rows of many series | One bitset of moments, which sorts them and merges ties |
| A whole code system, such as `"LOINC:*"` | A stored bitset, the **rollup**, read where it lies. It also counts each moment's rows, so it stays exact under corrections. |

Each is read for a batch of patients by the same short loops, whose cache misses overlap: find each patient's stretch, list its places, fetch their times. Only the times that the query needs are fetched, such as a patient's first.
The sorted runs of all sources are then merged. Who has a selector comes from the same sources, and is always exact.
