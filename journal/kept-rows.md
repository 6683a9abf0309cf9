# The loading command keeps each source's rows

## The problem

A row's events depend on the patient's other rows: a visit dates a diagnosis, two visits make one stay, a death with no date follows everything.
A site keeps events and not rows, so it could not read an earlier load again. [Each such dependence](deltas.md) got a memo at the site, a rule that moved stored events, and a reason to stop.
That ended in 16 stops and about 6,000 lines, and testers still found a new case in every round. Three were open and silent: dates beside joined stays, a sex without a birth, and a provider whose specialty had changed.

`History.settle` was already a pure function of one patient's rows. So a delta is right if it is a first load of the patients whom it touches, and what is missing is only their earlier rows.

## Who keeps them

| Option | Outcome |
| --- | --- |
| Go on mending each case | Joined stays need a memo for every visit, and the stop for a sex would block ordinary deltas |
| The sites | Not built. Under `--deal` no site has a whole patient, and each would need an importer and a second replicated store |
| The command, in `D/sources` | Chosen. Deltas must come from one folder, which holds patient data. Losing it costs one whole extract |

## What is kept

| Option | Outcome |
| --- | --- |
| Entries, which a load already encodes to group them by patient | Not built. Nearly free, but concepts and providers are resolved in them, and a later fix of an importer could not reach them |
| The cells that a conversion asked for | Not built. Which cells it asks for depends on the concept, which may change |
| A fixed list of columns for each table, as text | Chosen |

The list can be wrong, so reading a column that is not on it is refused, and every test of a table format reads its rows a second time from the kept cells (`TwoReadings`).
The text alone is not enough. A row also needs its zone, its file's decimal mark, how earlier releases spelled a Parquet time, and whether it followed the patient's last row, by which 0.2.0 paired stays. Without the last two a delta would forget the old ids of corrected events.

Two rows are the same if they convert to the same entry, and not if their bytes are equal, since one export is CSV and the next Parquet.
Providers and MEDS's metadata are kept whole, and a change touches only the patients whose rows name it. Of six million concepts only those that rows have used are kept, with any that share their code. A change of one of those sends all patients.

## The store

One patient's rows are always read and written together. That removes the need for a key for each row, and so for a general store.
`experiments/kept-rows/Stores.java` wrote 2.0 million rows of realistic OMOP, 116 bytes each, that were already grouped by patient. The times are of the processor, from three rounds on a busy machine.

| Store | µs a row | Bytes a row |
| --- | --- | --- |
| RocksDB with zstd and no log, a put for each row and one for its key | 5.1 to 6.1 | 39.8 |
| The same keys, sorted in memory and written as SST files | 2.5 to 3.2 | 34.8 |
| **Runs: one deflated record for each patient, and 6 bytes of hash for each key** | 1.4 to 1.6 | 36.6 |
| Such records with zstd, without the hashes | 0.6 | 22.4 |
| With LZ4, without the hashes | 0.4 | 39.0 |

500,000 rows a second on 8 cores leave 16 µs for a row, so RocksDB's puts would take a third, and the runs take a tenth. SST files would also need a sort on disk, which the table leaves out.
Zstd is better in both time and size. It lost because its library is unpacked into the temporary folder, which some hospitals mount `noexec`, and CSV files load there today. It is the first thing to try when loading is tuned.

Keys are not sorted at all. A delta must know whether another patient has one of its keys, and it scans every patient's hashes against a Bloom filter of its own. That is 300 MB for 50 million rows, and spares each first load a sort.
A load appends one run. Runs that are half outdated are copied into the next, and all of them when every patient is sent. To purge a patient, keep no rows for them and send all.

## Which load counts

The first design committed the rows once every site had acknowledged, and had the next command finish an unknown outcome. That needs a recovery step, and the step can race with a request that is still on its way.
Instead the command writes the whole new state under a random id before any site adopts, and each site stores that id with the load. The next command asks the sites, and takes the newest state that one of them names.
A site with an older id was restored or missed its share of a dealt load, and gets all patients. A site with an unknown id was loaded from elsewhere, and takes only a whole extract. So a kill, a restore and a half-saved deal are one case.

A source of an earlier release has no id, and so takes only `--replace`. Accepting a load with no option that happens to have every stored event would have kept more scripts working. It was left out because an older FHIR export passes that test too, and would bring deleted resources back.

## Ids that move

An id is a hash of the event, so it changes when a stay gains a visit, or a provider a specialty, though the row has not. The site would then stop at a corrected row that "has gone", and `--yes` would undo the correction.
So a touched patient is read twice, from the old rows with the old look-ups too. An event is the same as before if it has the same code and the same row dates it. Its corrected ids are kept with the patient, and sent each time.

## Wrong guesses

- **That the second reading is needed only where a site has corrections.** A test of a known bug began to pass, for the wrong reason: a death with no date now gets a new id with each delta, and a correction from last week's export was stored beside it. The old id must be refused, so every delta reads twice.
- **That the site's stop for a changed corrected row would go on working.** It looked for a corrected row that the delta lacks, and with kept rows none is ever lacking. Events that come only from kept rows now carry a mark.
- **That the order of rows does not matter.** Shuffling public data sets had changed no event. The model test found ties between MEDS rows, which have no key, that the order of the file decided.
- **That a row with no event may yield to a new one with its key.** In Synthea the key is the encounter's, so another condition dropped one that waited for its date.
- **That one source is one system.** Two public data sets under the default name now shared their concepts. The second listed two that the first had not, and a query by `OMOP:id` lost 5 of 17 patients. One load of both would do the same, but the load now says so. With no option it stops if it contradicts a listed concept or a specialty.
- **That grouping rows a second time costs little.** Encoding and compressing them on the one thread that takes rows made reading 2 million take 14 s in place of 8.5 s. Both now run on other threads.

## What it costs

All of this ran on a shared machine with 32 cores and a load average of 30 to 120, so only sizes and processor times mean much. **The bound of a fifth on a first load's time is not yet shown.**

`experiments/kept-rows/first_load.py` loaded 10.4 million rows of OMOP into one replica:

| Build | Load average | Seconds | The command's processor seconds | Temporary MiB |
| --- | --- | --- | --- | --- |
| 0.3.0 | 43 | 230 | 332 | 2,733 |
| 0.3.0 | 95 | 471 | 459 | 2,734 |
| Kept rows, still encoded on one thread | 59 | 320 | 446 | 2,073 |
| Kept rows | 34 at its end, over 70 before | 354 | 598 | 2,075 |

The command alone read and settled a fifth of those rows, three times in turn with 8 processors. 0.3.0 took 17.9 to 22.0 s and 106 to 121 processor seconds, and this build 18.8 to 21.2 s and 139 to 153.
So it takes as long where cores are free, and over a quarter more work. That includes the other changes to the importers since 0.3.0.

The site stored 2,786 MiB, and the folder kept 363. Temporary files shrank because the piles are now compressed.

A delta of 156,000 rows for 2% of the patients took the command 17 s. **The site had not finished it after three and a half minutes**, when it was stopped.
This data lies in some 475 segments, where looking up one id takes about half a millisecond, and a delta now sends every event of its patients, not only the new ones.
So a delta costs by the patients whom it touches. The cure is at the site, which scans those patients' rows anyway and could compare with them, or in fewer segments.
