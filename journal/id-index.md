# The id index

**Problem.** Queries never read ids, but every write must find its id's highest revision, and a random 12-character id is 9 bytes that nothing compresses.
With 20 bytes an event in all, and about 5 for timelines, that leaves 6 for an index. A site of 900 million events has 225 segments.

**Chosen.** Each segment keeps its ids in row order, as ranks in the alphabet that it uses, and a sorted index of 36-bit hashes at 41 bits a row. Together they
measure 14.1 bytes an event. A separate site-wide store of ids was rejected on paper: it needs a pointer to the event that survives compaction, and export needs the
way back.

**Checking a bulk load, first version.** Groups of 16 segments got a Bloom filter of 12 bits a key, built on demand from the sorted index and never written to disk. One site-wide
filter was rejected on paper: each false positive costs a lookup in every segment either way, and it would have to be rebuilt as it grew.

Measured with `experiments/storage-layouts/run Loads`, in thread CPU time, on a 32-core AMD EPYC at load averages of 60 to 150, which inflates everything:

| Store | Id check, ns an event |
| --- | --- |
| Up to 16 segments of the usual size | 12 to 50 |
| 200 files into segments of 100,000 rows: files 1 to 25 | 107 |
| the same, files 76 to 100 | 392 |
| the same, files 176 to 200 (345 segments at the end) | 787 |
| the last row, with 16 bits a key | 595 |

Building the segments took 500 to 1,300 ns an event in the same runs. So the check still grows with the number of segments, by about 2.4 ns an event for each,
and a load is quadratic in the strict sense; at 225 segments that is less than the build. We expected 16 bits a key to cut it to a third. It cut a quarter, for a third
more memory, and was not kept. A filter that also named the segment would be the next step.

**Loading a file again** pairs every row with a stored one. Checked in the order in which the hashes come, that cost 4,500 ns a row, five times the build, all of it random
reads. Sorting the pairs by row first made it 1,100 to 1,200.

## Locators replace the filters

**Problem.** At full size the above did not hold up. On the largest site (943 million events, about 236 segments, 500 live events a second), 36% of all CPU samples were the apply
thread looking each id up in every segment, and queries wait for that thread. With eight loads at once, one was "copied after 1176 ms, prepared after 28979 ms and decided after 36100 ms".
Our estimate of 2.4 ns a segment had been for one load alone. The filters were behind one lock, so checks took turns; and each adoption compared its load with the seven adopted
since its preparation, on the apply thread.

**Options**, compared on paper:

| | Memory a row | Lookups for a new id, at 236 segments | For a stored id |
| --- | --- | --- | --- |
| Look up ahead of the apply thread | none | 236, on another thread | 236 |
| Keep the Bloom filters for live writes | 1.5 bytes | 2.4 | 18 |
| A table whose entries name the segment | 2.5 bytes | 0.05 | 1 |

The first saves no CPU, and needs every id index in memory, 5 bytes a row. The third was built: 16-bit entries, ten bits of the key and six for the segment. It is not on disk, so
no format changed, and no outcome depends on it. Loads under way are put in it too, and record which of each other's segments share no id.

`experiments/storage-layouts/run Writes 240 500000`, one run each on a 32-core machine at a load average of about 45:

| | Filters (7971e9a) | Locators (6f3076b) |
| --- | --- | --- |
| Preparing eight loads at once, up to 24 segments | 346 ms | 263 ms |
| up to 120 | 1,681 ms | 446 ms |
| up to 216 | 2,972 ms | 425 ms |
| Adopting the eight, while writes wait | 1,097 to 1,667 ms | 9 to 47 ms |
| A live write, CPU an event | 147 to 358 µs | 8 to 10 µs |

The locators for those 120 million rows were in use about 2 s after opening. The segments here are an eighth of full size.

## Exact locators

**Problem.** A load into a site of 600 million events still took up to six times as long as into an empty one. We had blamed the locators' false hits, and timed only the last check of a load. Growing one site with `experiments/one-machine/large_site.py` showed a larger cause.

Once a site has a named source, each event of a load is also looked up as it arrives. Each load had left a small last segment, which no locator covered and no compaction joined, since its neighbours were full. At 280 million events there were 57 of them, and asking each was 85% of the replica's CPU.

False hits were the second cause, and the one that reads the disk. The rates below are worked out for 600 million rows.

| Locator | Bits a key in memory | New ids that cost a read |
| --- | --- | --- |
| Hashed, with 10 bits of the key (as of 4d3600a4) | 20, and up to 40 while loading | 3.5% |
| Exact on the 36 bits that segments stored | 17 | 0.9% |
| **Exact on 39 bits** | 20 | 0.11% |

Further bits could have come from hashing every id at each start, for some 40 core-seconds a billion rows. We store them, which makes a segment 2% larger on disk. With 40, a key and its row would need a long's sign. Segments of earlier releases keep 36 bits until a compaction rewrites them, and have groups of their own.

A table that takes new keys wastes about eight bits on free room and on probing. So a locator is now sorted and immutable, in the coding of Elias and Fano. Every new segment gets one, however small. Groups merge like the digits of a binary counter, up to half of the store or 537 million rows. A site of 750 million in 410 segments had seven.

[A large site](a-large-site.md) has the loads that were then timed. What still grows is two or three cache misses an id for each group. Fetching those for a batch of ids at once is the next step.
