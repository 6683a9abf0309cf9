# Reading in parts

**Problem.** At full size, reading was 52% of the largest site's CPU. [Reading by sweeps](reading-by-sweeps.md) had been tuned for four parts on one replica with no live writes.
A real wide query comes in 16 parts, on up to three replicas, and every segment has some kills. The aim was two to three times less. **Wide queries gained 1.7 to 1.9 times, and everyday ones about 1.15.**

**Method.** [`experiments/storage-reads`](../experiments/storage-reads/README.md) replays the calls that 124 queries make to the three largest of 60 sites, after an hour's live writes, on three replicas that share no memory.
Figures are one thread's CPU in core-ms, scaled to 9 billion events. Builds took turns in one process, with equal checksums on equal stores. The machine was busy, so the same build differs by up to 1.5 times between tables; compare only within one.

## Result

| Storage alone | Everyday | Heavy | Adversarial | Heap for a heavy query, MB |
| --- | --- | --- | --- | --- |
| Before | 1,002 | 27,468 | 18,289 | 5,448 |
| Patients numbered by range, alone | 960 | 21,184 | 10,737 | 5,597 |
| The new reading alone, as on a store that was loaded before | 976 | 23,700 | 17,728 | 1,516 |
| **Both** | **878** | **15,781** | **9,400** | **1,359** |

| Other runs: before, and now | Everyday | Heavy | Adversarial |
| --- | --- | --- | --- |
| All parts on one replica | 827, 698 | 19,021, 11,303 | 13,356, 8,077 |
| After 24 hours of writes, both numbered by range | 1,078, 1,068 | 34,767, 20,554 | 16,997, 12,280 |
| The site's whole CPU, with the engine | 1,459, 1,415 | 33,667, 24,021 | 27,255, 18,884 |

## Patients by range, with no new format

[Ranges without sorting](ranges-without-sorting.md) rejected stores sorted by range, for the migration and for the price to loads. But a patient's number is ours to choose.
A load now has each chunk's new patients numbered in the order of their ranges, at most 32,768 at a time. A part's patients are then one run in each segment, and so one stretch of every column. No file changes, ranks are as they were, and an old store works as before.

- The engine sampled the first 256 numbers of every 65,536. Those now belong to four ranges, so most parts sampled nobody and chose worse plans, which read 28% more keys. We saw it only because the replay counts keys.
- Patients who came by live writes, or before this change, stay scattered. Compaction does not renumber.
- If a small file has numbered the patients first, the chunks of a later file overlap within each group, and are merged once in the background. Data sets with several tables were merged anyway. We did not time that case.

## What a miss costs

A chain of dependent loads, on this machine and on a lent one: 11 to 31 ns within 1 MB, and **200 ns from 4 to 16 MB on**. The shared third-level cache is worth nothing. Without huge pages a miss in 1 GB cost 540 ns, against 270. Copying ran at 9 GB/s.
The earlier floor assumed 8 ns for a scattered line and 2.3 for one in order; here a line in order costs 7.

## Each change by itself

Two builds in one process still differed by 10%, from their compilation and their threads' cores. Rows marked * switched one build between both ways, back to back for each query, which repeats within about 2%.

| Change | Gain |
| --- | --- |
| Rollups are read in place, and their lost moments are kept from version to version. Before, each replica copied a bitset for each segment and system, and searched all its rows for dead ones. Filters run only for the rows asked. One cache entry serves a selector's segments. Small systems have rollups too, so `"*"` needs no scan. With the next row: | Heavy 14,740 became 12,540, and its heap 5.6 GB became 1.6. These were not timed apart. |
| * A store's codes are numbered once, and a list of 128 or more finds a segment's series by one pass over their numbers | 10% of the list shapes. A real site has 20 times the segments for the same look-up, so it should gain more. |
| * Two postings from one load, when a list sets its bits | 6% of the list shapes |
| * A stray's holders are searched from an interpolated guess | 6% of two heavy shapes, and nothing for everyday ones |
| A segment's columns lie in one mapping, so that small ones are in huge pages too; with cheaper tests for kills | 4 and 9% of heavy queries in two runs. It wastes about 1 MB a segment, a quarter of a byte a row, which `status` does not count. |
| Holders are marked only where a part has patients | With ordered stores, marking fell by a third to a half, in separate runs |
| Not storage's choice: all parts on one replica | 12% of a heavy query's site CPU, and 16% of an everyday one's |

## What failed

| Tried | Outcome |
| --- | --- |
| * Cutting each patient's stretch down to the windows of a later round, by searches that step together (`windows.patch`) | 3 to 9% **slower** with the engine, from 8% faster for `gap-any` to 12% slower for `needle`. Such reads are about a sixth of the keys, and have some 27 keys a patient: the searches touch the same few lines. |
| * Copying a window of times to the heap, and making keys in one fused loop, with no gather (`copies.patch`) | Within 2% either way, on ordered and scattered stores. Compared between builds it had seemed to gain 7%, and was briefly in the product. |
| Loading one word of each line before the gather | Nothing that we could see |
| * Testing holders before ranking them; a list of sources for each call; a bucket sort for short lists; searching the asked for a stray's few holders; prefetching patients before marking | From 3% slower to 1.5% faster. All removed. |
| Batches of 64,000 or 256,000 keys, not 16,000 | Within the noise |
| Setting a list's bits only for the patients asked | Not built. A block of a rare series spans most of a segment, so by arithmetic it saves a third of that step at best. Asking one replica saves two thirds. |

**Wrong guesses.** We took the gather's share of the profile for a cost that a better loop would remove, and then took instructions for the limit. Two quite different loops cost exactly the same, which points to the lines that both must fetch.

## Distance from the roofline

A heavy query asks for 64 million patients' instants and gets 610 million keys: ten a patient. It needs roughly five lines for each patient asked, which at 7 ns is 2.2 core-seconds, and 1 ns a key adds 0.6.
On one replica and a quieter machine it took 7.9, so **we are about 2.8 times above that floor**. An everyday query took 0.47, against 0.14 by the older estimate.

The profile of the mix, taken with the loop of `copies.patch`, is flat: making keys and fetching their times 33%, setting lists' bits 13%, finding rows 10%, strays and merging 9%, finding series 6%.
The larger gain is to ask for less. `three-systems` reads 236 million histories of 40 million fragments, since the first round and the summaries each read every system.
