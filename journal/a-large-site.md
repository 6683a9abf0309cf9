# A site of a billion events

## The problem

The largest hospital of a national network would have about 7 billion events. No site of even one billion had run, and loads were known to slow down as a site filled.

## Measured

`experiments/one-machine/large_site.py` grew one site of flat events, at 48dd8d37. Each figure is from one run. Loads are files of 10 million rows. For a cold one, the segments were first dropped from the page cache. Queries are 100 everyday counts, and one answer of each shape was checked.

Three replicas and the commands, on 20 AMD EPYC virtual cores. Another measurement shared the disk, and the run's time ended before the last two cells.

| Seconds | Empty | 60 million | 600 million |
| --- | --- | --- | --- |
| Load, warm | 19.2, into new processes | 13.4 | 16.8 |
| Load, cold | 12.8 | 11.9 | 14.6 |
| MB that the cold load read, for each replica | 2 | 11 | 91 |
| Start of all three, reading all from the disk | | 13 | 24 |
| Backup, read and thrown away | | 3.6 | 25 |
| Query p50, ms | | 11 | |
| An emptied replica serves again | | 8.0 | |

One replica, on 16 cores of a busy machine. Read the CPU seconds in brackets more than the times.

| Seconds | Empty | 100 million | 1 billion |
| --- | --- | --- | --- |
| Load, warm | 19 (32) | 18 (41) | 21 (68) |
| Load, cold | 20 (32) | 14 (35) | 24 (63) |
| Start | | 14 (48) | 29 (136) |
| Backup | | 6.3 (5) | 42 (29) |
| Query p50, p99 and CPU, ms | | 18, 33, 39 | 33, 75, 115 |
| Resident memory, GB | | 2.5 | 14.1 |

## What grew faster than its data

- **Looking up a load's ids.** Before [exact locators](id-index.md#exact-locators), growing the site from 80 to 283 million events took 630 s, and was still slowing. Afterwards, 120 million to a billion took 663 s. Both ran on the busy machine.
- **[Two regular scans](regular-scans.md)** read every row every few minutes, however little had been written.

Starts and backups are linear, at about 100 core-seconds and 40 s for each billion. A load's CPU at the replica still doubles between an empty site and a billion, most likely from cache misses in the locators.

## Seven billion, on paper

| | From | At 7 billion |
| --- | --- | --- |
| Memory | 12.6 bytes an event between the two sizes | 88 GB. A store may fill 60% of its machine, so 160 GB. |
| Disk | 19 bytes an event | 133 GB, and a few GB for each merge |
| Start | 19 GB read and 96 core-seconds a billion | 670 core-seconds. A disk of 1 GB/s needs 135 s, or twice that if the files do not fit the page cache, since they are read twice. |
| Backup | 450 MB/s, on one thread | 5 minutes |
| Catch-up | One file at a time, [at about 460 MB/s](ratis-over-our-own-transport.md), and then a start | About 10 minutes; 25 over a link of 1 Gbit/s |
| A load of 10 million rows | About 20 groups, against 7; 1.3% of new ids share a key | About 130 core-seconds at each replica, and up to 260,000 reads if the cache is cold |
| An everyday count | 83 ms of CPU a billion | 0.6 core-seconds |
| Code totals | 60 ns an event, on one thread | 7 minutes in every 10, at one replica |
| The daily digest | 680 ns an event, on one thread | 80 minutes |

So the first wall is the code totals. At about 10 billion a list would take longer than it is kept. It would then have to be made on several threads, a range of codes each.
The second is a cold load on a disk of a few thousand reads a second. Longer keys would cure that, at a bit an event for each halving.
