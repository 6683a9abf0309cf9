# A site with a past

Every test and benchmark of 0.6.0 had a young site. A model that gave one a history stopped its writes for good with one erasure, and ended its replicas with two loads. Three things had grown unseen.

- **Sources.** Each unnamed file is one, so "for each source, scan" was quadratic. `SourceRows` now chooses many in one pass.
- **Holders' rows.** A monthly file that repeats the last leaves millions, and no index leads from an event to them.
- **Corrections.** They add up for the life of a source, and each load held 2 KB for each.

## An erasure's holders' rows

A purge must take the holders' rows and former values of its events. Their ids end in a hash of the holder or the value, so they cannot be listed from the event.

| Option | Writes wait, at 3 million holders' rows | Outcome |
| --- | --- | --- |
| Look each up, once for each source (0.6.0) | For good | |
| Look each up, in one pass | 11 s | Kept for entries of format 7, whose result may not change |
| Read their ids while applying, and look up only those of the purged events | Not timed | Still grows with the site. Kept for a sealed load with an erased patient, which no leader can search for |
| An index by the event's id in each segment | Not built | A new version of segments, or a longer start |
| Take them in steps after the purge | Not built | A new leader no longer knows the purged ids |
| **The leader searches first, and the entry lists them** | 0.4 s was the feed's longest wait | Chosen |

The entry checks each listed row again, and searches the rows that came after the leader's search. Rows beyond 10,000 go in entries ahead of the purge, which is safe because an erasure is never undone.

We first guessed that one pass would be enough, since the script that showed the bug then passed. A tester with four monthly files found half a minute without writes at each erasure.
The one pass does free a stuck site, together with a note of the last search: a site of 0.6.0 with 100 s of repeated purges in its log took writes 11 s after its start.

## What came while a load ran

Adoption must judge what was written after the load's comparison. It now knows those rows by their stamps, and looks at no others. Above a limit it has the load sent again, and the next comparison deals with them outside the log.
Counting only the rows that a replica had not prepared for would be cheaper, but each replica prepares at its own moment, so they would disagree.

An entry of 0.6.0 cannot be refused, since a replica with a larger heap may have applied it. It is applied in batches. A site that two loads of 2.5 million events had ended took writes 27 s after its start.

## A load's corrections

| Option | Heap for each correction | Outcome |
| --- | --- | --- |
| Keys for all, before the load is read (0.6.0) | 2 KB, measured | |
| The same, and charged | 2 KB | No crash, but in time no refresh fits |
| Hashes of the keys | About 300 bytes, by count | All keys are still made, at every delta |
| Spool all new events, and decide at the end | Almost none | One correction would have a renumbered extract written twice |
| **Spool the new events of corrected patients** | Under 200 bytes, which a test holds | Chosen |

## The figures

`bench/past.py` builds the site, and times each act three times. These are the medians, on four cores beside other work. The wall time includes the command's start.

| Seconds | Wall, 1 year | 10 years | The replica's cores, 1 year | 10 years | Its log's threads, 10 years |
| --- | --- | --- | --- | --- | --- |
| 100 new events, singly | 1.54 | 1.42 | 1.75 | 1.63 | 0.19 |
| 100 revisions, singly | 1.26 | 1.28 | 1.21 | 1.16 | 0.18 |
| 100 corrections of a data set, singly | 1.39 | 1.56 | 1.27 | 1.37 | 0.23 |
| 100 cross-site corrections | 3.13 | 5.47 | 1.23 | 1.46 | 0.16 |
| A file of 100 events | 1.73 | 2.46 | 0.19 | 0.09 | 0.01 |
| A file of 100,000 events | 2.51 | 3.28 | 0.94 | 1.13 | 0.03 |
| 100 events into a named source | 1.62 | 2.09 | 0.15 | 0.22 | 0.02 |
| Replacing a source of 100 events | 2.08 | 6.08 | 0.57 | 4.20 | 0.02 |
| Unloading it | 1.45 | 3.77 | 0.34 | 2.03 | 0.01 |
| A new data set of 100 rows | 3.36 | 9.94 | 1.39 | 7.57 | 0.03 |
| A delta of 100 rows to the corrected data set | 4.20 | 22.33 | 2.84 | 17.03 | 0.08 |
| Erasing a patient | 6.44 | 11.85 | 3.31 | 9.98 | 0.11 |
| A restart after a kill | 4.45 | 5.22 | 7.71 | 10.43 | 0.24 |

Ten years are 3,600 daily files, 3.6 million holders' rows, 2.5 million retractions and revisions, 600,000 corrections of a data set, 120 renumbered extracts and ten unloads. The machine was crowded: an earlier run at ten years had 3.7 s for the cross-site corrections, and 2.2 s of the cores for the replace. Release 0.6.0 was not run on this history.

**The log's work is small at both ages, and writes and files cost about the same. Five acts still grow,** all outside the log.

- A data set's load reads every correction of any data set, and looks up the original of each of its own source's twice. A delta would need the originals filed by patient.
- A replace, an unload and an erasure read the id of every holder's row. That needs the index of the first table.
- An erasure also rewrites each segment that has the patient.

Building the site showed two costs that no report had: each hand-over looked up the event of every holder's row, and each data set's load read the ids of all revised events several times. Both are mended.
