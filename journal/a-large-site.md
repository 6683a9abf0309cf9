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

### By turns, on an idle machine

The limit is 1.5 times an empty site's time, and the goal 1.2. `experiments/one-machine/fuller` let an empty site and one of 600 million events take turns, on the code of 73ca26f4. Each had three replicas, on 32 AMD EPYC virtual cores. The full one kept its loads, and so ended at 690 million.

| 10 million rows | Empty, s | Full, s | Ratio of medians | Replicas' core-seconds: empty; full |
| --- | --- | --- | --- | --- |
| New processes | 11.7, 12.1, 11.8 | 13.6, 13.8, 15.6 | 1.17 | 33, 35, 34; 49, 52, 72 |
| Warm | 10.9, 11.1, 10.2 | 13.9, 13.8, 14.0 | 1.27 | 40, 39, 32; 67, 52, 65 |
| Cold page cache | 10.6, 11.0, 11.3 | 13.6, 13.6, 14.9 | 1.24 | 33, 33, 38; 50, 50, 59 |

**The limit holds in every pair, the worst at 1.37. The goal is missed.** Nothing had to change. The cache was cold only in the virtual machine; its host may have kept the files.

The floor is a ratio of 1 plus one cache miss for each id, about a core-second at each replica. A full site's cold load costs each replica about 6 more. That fits seven groups of locators at a miss or two each, but it was not profiled.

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
