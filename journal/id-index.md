# The id index

**Problem.** Queries never read ids, but every write must find its id's highest revision, and a random 12-character id is 9 bytes that nothing compresses.
With 20 bytes an event in all, and about 5 for timelines, that leaves 6 for an index. A site of 900 million events has 225 segments.

**Chosen.** Each segment keeps its ids in row order, as ranks in the alphabet that it uses, and a sorted index of 36-bit hashes at 41 bits a row. Together they
measure 14.1 bytes an event. A separate site-wide store of ids was rejected on paper: it needs a pointer to the event that survives compaction, and export needs the
way back.

**Checking a bulk load.** Groups of 16 segments get a Bloom filter of 12 bits a key, built on demand from the sorted index and never written to disk. One site-wide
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
