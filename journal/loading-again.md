# Loading again: log the difference, and remove without tombstones

## The problem

In 0.1.0 a data set's event had an id hashed from its content, and a load could only add. A corrected extract therefore left every old row live: a potassium corrected to 4.4 still matched `> 6`,
and one person was both male and female. A reload with 1% changed shipped every row (145 MB for 78,983 changes) and doubled the store. Data loaded at the wrong site could be retracted
but not erased, since a retraction keeps the id, and the id was an unsalted hash of the event.

## The choice

**A removal is a kill with no row in its place.** A retraction would make A, B, A impossible without raising revisions, and raised revisions are how a correction by id outranks a source.
The price is that stored revisions no longer only rise. Two things had leaned on that:

- Admission read dead rows. With no tombstone above them its verdict would depend on whether compaction had run, and replicas would diverge. It now reads only rows with no settled kill.
- A prepared load took "this row is stale" to hold for good. After a removal it does not, and the row would be lost.

The first plan for the second was to refuse any adoption with a removal since its staging. That lets a feed of small FHIR deltas starve a large load for ever. Instead the store judges the stale rows again
(there are few, as repeats never reach it), and the site refuses only if a source *whose rows the comparison relied on* has lost some.

**The receiving replica compares, by looking up each id.** It streams the upload past the stored rows on up to 8 threads, marks the rows that it finds in a bitmap, and spills only new events.
What is unmarked in the source's tables goes. The alternative on paper was to spill both sides by range and join them, which reads the disk in order. It was not built: it costs a scan of the whole source
even for a delta of ten resources, and look-ups met the target (below). Event files that only add take the same path, so a repeat costs no memory and no log.

**The compare-and-set starts at the client.** A replica that retried on the client's behalf would not do: a request stuck in a paused replica could land after the client had succeeded elsewhere and gone on to the next load.
So the client reads the source's generation, and a copy that names an old one is refused. After a lost acknowledgment the client reads it again, and its second try finds nothing to change.

**Ids.** A table's event keeps an id from its content. An id from the row's key alone would let a correction follow a changed row, but many pipelines renumber their rows at each run,
and a retraction would then hit another patient's row. FHIR's ids are the resource's and an ordinal, so a deletion finds its events by counting up.
A resource that is gone leaves one retraction with its version, if it had one; otherwise loading January after February would bring an entered-in-error result back.
The site mixes the source's name into each id, so importers need not know it.

**`legacy` is a guess from the id's shape.** Old rows name no source. One is taken for a data set's if its id looks derived but is not the hash of its content. `hospital-00000001` has that very shape,
so ids that are all hex, or have no capital and end in six digits, are passed over. By arithmetic that misses under one real id in ten million.

**Erasure pads the log.** Ratis deletes only closed segments, and an idle site never closes its last. Rolling it would take reflection into its log worker, so the leader logs 2 MiB of filler before the erasure.

## What the model test found

The storage model removes by hiding history, with no kills, and so checks the kills. It found two faults in the first version.
A load's *own* removal can take away the row that made one of its rows stale, if that row was overwritten by the source between preparing and adopting.
And the count of removed events differed between layouts when a waiting part's kill had been folded into a segment, and was released before the adoption.

## Figures

The first version looked ids up on disk, two pages each under one lock a file. It ran at about 87,000 events a second, on course for five times a first load.
The comparison now copies the ids of up to four segments into memory, once its look-ups in one have cost as much as the copy would.
With that the replace took 121 s against a first load's 233 s, most of it the command's parsing; [the manual](#the-cost-of-a-refresh) has the figures. Its cohort equalled a count of the file.
Each replica's `write_bytes` rose by 1.2 GB meanwhile, which looked like a rewrite. It was the probe: 2,500 single writes to an idle site count as 1.3 GB too.

A first load pays for numbering patients only once the upload is whole: its 110 s of parsing and about 105 s of building segments no longer overlap. Building chunks on several threads should win that back.

## The cost of a refresh

When a source is loaded again, the replica that receives it looks up each event's id, and logs only the new events and the ids of those that go. It keeps them in memory or on disk until the upload is whole, so an abandoned upload leaves nothing, and needs two bits of memory for each stored event, and the ids of up to four segments.

One run on a 32-core machine busy with other work, with three replicas and an event file of 100 million events, each patient's together:

| | Time | Logged | Peak memory of a replica |
| --- | --- | --- | --- |
| First load | 233 s | 1,971 MiB | 2.8 GiB |
| `--replace`, 1% changed | 121 s | 36 MiB | 2.1 GiB, from 1.5 |
| `unload` | 7 s | | |

Beside the replace, the slowest of 2,124 writes took 216 ms, and of as many queries 81 ms. A refresh whose patients come in no order reads two pages for each event, and is several times slower.

## Where an OMOP replacement spends its time

One run each of 3.1 million generated rows, into one replica, with a profiler on. The 8 cores were shared with other work, so only the CPU times say much.

| Seconds | Wall | The command's CPU | The replica's CPU |
| --- | --- | --- | --- |
| First load | 48 | 83 | 58 |
| `--replace`, 9,942 rows gone | 43 | 86 | 82 |
| `--replace`, those rows back | 48 | 85 | 72 |

The gap is at the site, where comparing takes 84% of the samples: it looks each event up by id and decodes the stored one, tags and all. Sending only the patients whose rows changed would spare most of that. It is not built.
