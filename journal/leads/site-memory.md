# Leads on a site's memory and a node's threads

## Open

- **Three replicas on starved cores took no small write for 20 s after the heaviest write**, nor after a restart. They shared 6 cores with several other clusters, at a load average over 100, and none ended. With those cores to itself the same case passed. A write that follows waits for the heavy one's flush, which is the likely cause.
- **A heavy write on a small heap waits for the largest load**, [however long that takes](../bugs/loads-keep-writes-out.md).

## Settled

| Lead | File in `journal/bugs` |
| --- | --- |
| A flag is set before its thread starts; a background loop ends for good | `failed-thread-start.md`, `failing-task-not-shown.md` |
| A replica's read caches grow after they are weighed | `many-lists-end-replica.md` |
| A load of many patients | `many-patients-end-site.md` |
| Idle sites are named missing under stacked comparisons | `stacked-comparisons-on-a-long-list.md` |
| A small file of wide rows has no budget | `tagged-write-kills-replicas.md` |
| A stalled write keeps its memory | `stalled-write-keeps-memory.md` |
| Loads keep large writes out | `loads-keep-writes-out.md` |
| A merge's series are not charged | `wide-list-stalls-replica.md`, `long-codes-stall-replica.md` |

## Ruled out

- **Segments of 0.2.0** may have larger dictionaries than are now written. That release had to hold each on its heap to write it. It loaded 2 million events of one code, each with two distinct tags of 31 characters, at a replica of 512 MB. After the upgrade that replica merged them, loaded a million more, exported all and found one by its tag. A heap that is made smaller at the upgrade was not tried.
- **A replica with a smaller heap than its siblings** must apply whatever they admit, since refusing a committed entry would fork its contents. The manual asks for equal heaps. If it runs out, it exits as in any crash of a minority, and catches up once it has more. By reading.
- **A stalled load** keeps its share until its connection has been silent for 120 s. A loader may rightly be silent while it reads its files. One more large load still fits beside it, and any other gets 503 after a minute and is sent again. By reading.
- **The heaviest writes at every replica at once.** Three of about 60 MiB, with distinct keys, long values and 64 row codes, were saved by replicas of 512 MB.
- **An erasure with the patients' share nearly full.** It copies their table, and passed beside queries with 1.49 million in 512 MB.
- **A restart, a query and an export with 1.5 million patients** in 512 MB all passed.
