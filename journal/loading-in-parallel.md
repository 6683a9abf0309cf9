# Loading in parallel

Once rows were gathered by patient and carried tags, data sets took two to three times as long to load as in the first release. The aim was the old speed, with the same events and ids. **The third attempt came within a quarter of it on 8 cores, by using more of them**; [the last section](#on-an-idle-machine) has that attempt.

## Where the time went

async-profiler, on 6 million OMOP rows from `experiments/one-machine/datasets.py`, in sampled seconds. Four stages ran one after another, each on one thread:

| Stage | Seconds | Of which |
| --- | --- | --- |
| Reading | 19 | 6 to parse, 12 to convert; a second thread took 10 to encode |
| Settling | 10 | 8 to write events; three threads took 17 to make them |
| The site compares | 7 | 4 to write the new events to a spool |
| The site builds | 10 | 2 to read, 3 to collect, 5 to write segments |

FHIR had one large fault besides: 45 of the command's 114 CPU seconds were the collector's, copying whole JSON trees that waited for the thread which took the results.

## What was tried

| Change | By itself |
| --- | --- |
| FHIR keeps no tree once it is converted, and reads batches of 64 KiB, not 256 | Kept: the collector went from 45 s to 4 |
| Rows are converted and encoded in batches on several threads | Kept: the reading thread went from 19 s to 5. The sum did not fall |
| A `HashMap` of interned names for a file's columns | Dropped: 1.9 s became 5.9. The likely cause is that every worker read the cursor, which the reading thread writes for each row. Each batch now remembers positions |
| The stream's writer finds a variant by the identity of its tags | Kept: 2.9 s became 2.3 |
| One thread reads the site's spool, one collects a segment, and one writes the last | Kept: a stage of 10 s became three of 3, 4 and 5 that overlap, if the load has several segments |
| The first segment is collected during the upload | Kept; not timed alone. Later ones must wait, since writing one numbers its patients, and a refused load must leave no names |
| No id is looked up for a load that can replace nothing | Kept. With the look-up, the largest site of the full benchmark took over 28 minutes where it had taken 7. Adoption finds repeats and conflicts in batches anyway |
| A young generation of 256 MiB, not 64 | 35.5 s became 33.0. 128 is kept, so that a heap of 256 MiB still does |
| The usual compiler thresholds, with more compiler threads | 2 to 5%, within the noise; not taken |
| No tiered compilation | Slower: 64 s against 61 |

The decimal mark had seemed to forbid threads, since earlier rows settle it. A batch now starts from what is known, and is converted again if the rows above it turn out to have shown more. That happens to a few batches of a file.

Two wrong guesses. The temporary file made for each pile that is dealt again looked like a stall on a busy disk, and is 0.2 s. And the first parallel runs showed no gain at all: Linux shares the processor between sessions first,
so all commands of one shell had about one core between them, while each node had its own share. Measure on a busy machine under `setsid`.

## Result

Whole loads into one new site of one replica. The three builds ran side by side, once, on 32 cores at a load average of 100 to 200. Data sets had a heap of 256 MiB. Each cell is wall seconds, then CPU seconds of the command and of the site.

| Input | First release | Before | After |
| --- | --- | --- | --- |
| OMOP CSV, 6 million rows | 42 (26 + 16) | 106 (85 + 51) | 91 (89 + 47) |
| Synthea CSV, 3 million | 20 (11 + 11) | 51 (35 + 26) | 45 (37 + 19) |
| FHIR, 2 million | 36 (33 + 10) | 91 (95 + 26) | 61 (66 + 23) |
| Event file, 12 million | 27 (14 + 24) | 39 (19 + 36) | 35 (19 + 37) |

At a load average of 60 to 75, and before the look-ups went, OMOP took 35, 80 and 66 s; Synthea 16 and 29, and FHIR 18 and 35, for the first release and now. Nothing was measured on an idle machine, where threads should gain more.
The sorted exports of the three data sets are the same before and after, byte for byte. So are those of MIMIC, the public Synthea CSV and FHIR exports and 2 million rows of Parquet, each dealt over three sites.

## What is left

Threads do not remove work, and rows that cross from one core to another cost more: Synthea's command took 35 to 38 CPU seconds when it had about one core, and 43 to 52 when it had several.
The command allocates 6.3 KB for each OMOP row. The two ids are 1.9 KB of that, and parsing 0.9; no other part is over 0.3. The next steps would be to hash ids in a reused buffer, to leave out the first release's id where a site has none of its rows,
and to upload while patients are being settled, which would hide about an eighth of the time.

## Fewer workers

A later profile showed small methods, such as parsing a decimal or comparing two sets of tags, costing many times what they do on one thread. The first guess was the counters of profiling code, shared between threads.
That was wrong: the first compiler alone, which keeps no counters, took 49 CPU seconds for 1.5 million OMOP rows against 50, and six compiler threads took 51. What mattered was the number of workers:

| Workers | Wall seconds | CPU seconds of the command |
| --- | --- | --- |
| 5 | 21.7 | 51 |
| 3 | 21.7 | 40 |
| 2 | 23.3 | 39 |

One worker took 22.6 and 33 in another run, where five took 18.4 and 50. A young generation of 32 or 512 MiB gained nothing. So there are now three workers. With that, ids are hashed with fewer copies, and the site counts new events only for the checks that read the counts.
Cells are as above, from one run each at a load average of 25 to 40. Before and after ran side by side and gave the same exports; the first release ran a minute later.

| Input | First release | Before | After |
| --- | --- | --- | --- |
| OMOP CSV, 1.5 million rows | 9 (8 + 8) | 14 (43 + 14) | 13 (30 + 12) |
| Synthea CSV, 1 million | 6 (6 + 6) | 9 (30 + 11) | 8 (19 + 11) |
| FHIR, 0.5 million | 11 (25 + 6) | 12 (38 + 10) | 11 (27 + 9) |
| Event file, 3 million | 8 (7 + 10) | 7 (7 + 11) | 7 (6 + 11) |

The first release's id is 6% of the command's samples, so leaving it out would not close the gap either.

## On an idle machine

All of the above was measured on a crowded machine, and some of it was wrong. This attempt used 8 idle virtual cores, `experiments/one-machine/loads.py` and the same inputs. Even there a run varies by 10 to 20%, so only large steps mean anything.
Cells are wall seconds of one run, then CPU seconds of the command and the site.

| Build | OMOP | Synthea | FHIR | Event file |
| --- | --- | --- | --- | --- |
| First release | 29 (22 + 16) | 15 (12 + 9) | 15 (47 + 8) | 19 (13 + 21) |
| Before | 42 (94 + 37) | 22 (44 + 18) | 23 (68 + 13) | 25 (18 + 33) |
| 1. Workers parse too, and run the sink in turn; three segments are written at once | 54 (110 + 48) | 28 (58 + 22) | 30 (88 + 17) | 23 (34 + 39) |
| 2. The sink has its own thread again; each worker settles into a stream of its own; the site adds on the thread that decodes | 41 (108 + 30) | 22 (54 + 16) | 23 (83 + 14) | 20 (32 + 31) |
| 3. The upload follows the settling; the usual compiler thresholds; no former ids | 28 (77 + 29) | 17 (41 + 17) | 16 (60 + 12) | 18 (26 + 30) |

[The benchmarks](../docs/benchmarks.md) have the runs that took turns.

**Taking turns at the sink lost.** The idea was that the thread which made a batch has it in its cache. But the sink's own tables, ten thousand variants and their tags, are larger than a batch, and they then moved from core to core.
Three workers were as slow as six (53 s), which showed the sink to be the limit.

**Every serial stage was waiting for memory.** Finding an event's variant compared two sorted maps, a dozen cache misses, whenever two variants shared a slot. `VariantNumbers` probes by identity: 3.6 s became 1.0 at the site.
Adding on the decoding thread took that stage from 15 s to 12. Settling went from 20 s to about 9 once no stage of it was serial.

**The compiler's thresholds were the largest single gain, and had been dismissed above.** They were raised tenfold when a load had one thread. With six, code stays ten times longer in the tier that counts every branch, in counters that all threads share.
The sign was a visit's row costing 12 µs where a measurement's, which come later, cost 1.6. FHIR, into a warm site:

| Options | Wall | CPU of the command |
| --- | --- | --- |
| Raised thresholds, two compiler threads | 19.7 | 73 |
| The same with six threads | 21.3 | 71 |
| The usual thresholds, six threads | 15.3 | 54 |
| The same with the start-up cache's profiles | 16.3 | 53 |
| The first compiler alone | 25.6 | 94 |
| Raised thresholds with less inlining; with three workers | 21.6; 23.6 | 70; 64 |

**One stream, several writers.** Streams that follow one another were built first, and cannot be sent until the first has ended. Now each block names its writer, and the site keeps tables for each.
That hides the settling behind the upload: a profiled OMOP load had spent 20 s after it, and now spends 10. It brought three faults, each found only by a further measurement:

- Blocks cut patients in two, so segments overlapped and the site rewrote them, for 18 CPU seconds. A writer now holds its blocks until the patient ends.
- With 2 million distinct sets of tags, dealt to five sites, 30 writers overflowed a heap of 256 MiB. Their number now follows the heap, and so does the number of segments written at once.
- The same data took 83 s against 57 before. A map's hash adds up its entries', so numeric tags collided. With a better hash it takes 39.

**The first release's ids** were 5 of the command's 100 CPU seconds, and their look-ups 6 s of the site's one thread if it had any events. They matter only where a row is past revision 1, so the site says whether it has one.
A site with any correction still pays, on several threads.

**An event file loaded again** spent 27 s comparing its rows on one thread as it was adopted, and logged them all. If its first event is stored, it now goes the way of a refresh: 46 s became 14, and 218 MiB of log none.

**What is left.** A data set still takes 1.5 to 2.8 times the first release's CPU, so on two cores expect it to be that much slower. The site starts to write segments only once the upload is whole, since that numbers patients; this tail is 3 to 7 s.
FHIR reads every file twice. Numbering during the upload would shorten the tail for loads of several segments, at the price of an erasure after each one that fails.
