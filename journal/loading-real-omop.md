# Loading real OMOP

**The problem.** Generated OMOP with realistic tags loaded at 38,000 rows a second, where the target is 200,000 on 8 cores. That allows 40 µs of CPU a row for the command and the sites together. A delta of 2% of the patients took over three minutes.

All figures but those of the last table come from 8 cores of a busy machine, on 10.4 million rows dealt to four sites, with a vocabulary of 6 million concepts. Shares are sampled seconds.

| Step | Command, CPU s | Sites, CPU s | Wall s |
| --- | --- | --- | --- |
| Before | 668 | about 615 | 374 |
| One pile, guessed tags, packed concepts, a larger young generation | 309 | 378 | 167 |
| Then [segments of 4 million rows](tag-layouts.md), sending while events are made, cheaper compiling | 224 | 184 | 122 |

One site's export, with its ids and tags, had the same digest before and after.

## What each change gave

| Cause | Change | Seconds before, after |
| --- | --- | --- |
| Four caches held whole sets of tags. Real rows hardly repeat one, so each cache missed, and its contents outlived the young generation. The heap reached 13 GB. | No such cache. Only the order of keys is remembered, and the young generation may grow. These two were not measured apart. | Collector 209, 9. Tags and their hash 25, 16 |
| A first load piled each row twice: as an entry, and as cells to keep. | It piles the cells, and converts them once a patient's are together, as a delta does. | Entry codec 19, 0. Compression 13, 5 |
| A stream numbered whole variants. | Version 8 guesses each tag from the last event of that code. | Writing 22, 20 |
| Six million concepts were strings in a map, read by one thread. | Packed pages, filled from all threads. Only named concepts become objects. | On the main thread 16, 4 |
| Eight threads ran profiled code, and contended for its counters. | Less inlining, and more compiler threads. | Half a million rows: 45; 30 with the first; 27 with both |

The guesses were meant to halve the writer's time, and did not. They cost cache misses where the table cost hashing. Their gain is in the collector, at both ends, and in bytes: an event takes about 36.

A first load no longer converts a row while it knows the line. So after a refusal it reads the files again, to name the first bad row. A file's decimal mark depends on its order, so rows that could show the mark are still converted in the first pass.

## The site

A site numbers no patient until an upload is whole, so a refused load leaves no names. Three segments' worth waits in memory, and the rest in a spool. That spool is now cut into pieces of one segment, which several threads build at once.
Building during the upload would save the spool, about 3 µs an event, but gives that promise up. It was not built.

On 8 idle AMD EPYC cores, with 18.75 million rows of gzipped CSV, 500,000 concepts and one site, while another load ran on 8 other cores:

| Site builds | Seconds | Rows a second at the median | CPU s: command, nodes |
| --- | --- | --- | --- |
| On one thread | 107.6, 96.3, 101.4 | 185,000 | 258-314, 183-194 |
| Four pieces at once | 95.8, 91.8, 86.1 | 204,000 | 272-312, 182-200 |

Temporary files peaked at 1,805 MiB, for 677 MiB at the site and 634 of kept rows. A site with a heap of 5 GiB or more has since come to build up to eight pieces at once, which was not timed.

## Lanes at the site

At 49.7 million rows a load took 226 s, or 220,000 rows a second, and 1,190 CPU seconds. For its last 108 s only two to four of the 8 cores were busy. MEDS spent half of its time so, and Synthea over a third. One thread decoded the upload, and one collected or spooled it.

- A stream's writers have tables of their own, so their blocks are now decoded at once, and handed on in order (`DecodingAhead`).
- New events are dealt to up to four lanes, a patient's together (`NewEvents`). A lane opens for each half segment, since each may end in a partial one. 15.6 million events gave five segments, where one lane gives four.

Four loads ran side by side, once before and once after. The second machine was slower: the commands, which had hardly changed, took 4 to 14% more CPU.

| Seconds (the nodes' CPU seconds) | OMOP, 49.7 million | MEDS, 10.1 million | Synthea | FHIR |
| --- | --- | --- | --- | --- |
| Before | 226 (449) | 63 (127) | 45 (81) | 84 (79) |
| After | 191 (516) | 60 (156) | 48 (103) | 92 (89) |

The large load now keeps all cores busy to its end. **At ten million rows no gain is shown,** where we had expected a quarter, and the site takes about a tenth more CPU.
A delta for 2% of the large load's patients then took 27.5 s, which is 14% of it. The site had 78 of its 138 CPU seconds, and was not profiled at that size.

Two other designs lost on paper. Keeping one collector and spooling whatever it cannot take gains nothing at ten million rows, since a spooled piece is then built by one thread. Spooling the upload unread would number patients before the load is known to be sound.

The sorted export of 10.5 million rows had the same digest with one lane and with four.

## What is left

- **The roofline.** A row costs 26 µs, so 8 busy cores would give 310,000 a second.
- **500,000 a second** needs 16 µs a row. The profile is flat, with no step over a tenth. It would take rows that never become objects between the file and the segment.
- **Deltas.** One of 2% of the patients took 12 s and 42 CPU seconds, with a concept table of 236,000 rows. That is a tenth of the first load, and not a fiftieth. Much of it is compiling; each patient is also settled twice, and the site decodes each of their rows. Athena's whole tables add about 20 CPU seconds to any load.
- **FHIR** is the slowest format, at 39 µs of the command a resource. A quarter of its samples are for keeping them.
