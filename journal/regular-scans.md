# Three scans that grew with a site

## The problem

At full size, half a minute of writes alone took 31 cores, of which the writes had 12. Listing codes took 12.6, the replicas' digest 3.0, and the search for unused names 2.8. Small networks had shown none of it.

The costs below are of one thread on a site of 283 million events, on a busy machine. Each scan gave the same result before and after.

| Scan | When | ns a row, before | After |
| --- | --- | --- | --- |
| Unused names | Five minutes after a new patient, so all the time | 45 | 0.5 |
| Code totals | Every ten minutes, if anything has changed | 93, 99 | 54, 71 |
| Digest | Daily | 680 | unchanged |

## Unused names

It asked every row for its patient. A segment already stores how many rows each patient has, so only rows that are not live now get a look.

## Code totals

There were three causes, and the scan itself was the least.

- **All three replicas listed.** A gateway asked the next replica after one silent second, and a large site needs a minute. A replica now says within 0.4 s that it is still listing, and is asked again. A longer head start would have slowed every search while a replica is paused.
- **All sites listed at once,** ten minutes after they were loaded together. Each large site now has its own moment in the ten minutes, from a hash of its name.
- **Half of the scan waited for one time after another.** A block's 64 are now fetched together.

By arithmetic, 9 billion events then take 0.9 cores on average, where they took up to 4.2.

Two cures were rejected. Listing less often loosens the bound for a missing site with every row written, and keeps withdrawn patients in the totals for longer. Sums kept for each segment would be large, since a series there has about 90 rows over up to 180 months.

## The digest

It averages 0.2 cores over the full size; the run met the largest site's turn. It now gives way to queries, like other long work.
Slowing it further would keep erased segments on disk for hours. A sum kept for each segment would go wrong when a name is erased, and a wrong digest has a sound replica rebuilt.
