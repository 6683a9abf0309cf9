# Leads on a site's memory and a node's threads

## Open

- **Loads can keep large writes out.** A model testing the loads' shares saw writes of 50,000 events get 503 for about two minutes while eight loads ran in 512 MB. Loads may together hold all that large work may have. Keeping a part back for writes was not tried.
- **A merge's series are not charged.** With 262,000 codes in a segment they take some 50 MB, beside whatever the budgets admit. See [the wide list](../bugs/wide-list-stalls-replica.md).

## Settled

- [A stalled write](../bugs/stalled-write-keeps-memory.md), and [a task that fails at every turn](../bugs/failing-task-not-shown.md).

## Ruled out

- **Segments of 0.2.0** may have larger dictionaries than are now written. That release had to hold each on its heap to write it. It loaded 2 million events of one code, each with two distinct tags of 31 characters, at a replica of 512 MB. After the upgrade that replica merged them, loaded a million more, exported all and found one by its tag. A heap that is made smaller at the upgrade was not tried.
- **A replica with a smaller heap than its siblings** must apply whatever they admit, since refusing a committed entry would fork its contents. The manual asks for equal heaps. If it runs out, it exits as in any crash of a minority, and catches up once it has more. By reading.
- **A stalled load** keeps its share until its connection has been silent for 120 s. A loader may rightly be silent while it reads its files. One more large load still fits beside it, and any other gets 503 after a minute and is sent again. By reading.
- **The heaviest writes at every replica at once.** Three of about 60 MiB, with distinct keys, long values and 64 row codes, were saved by replicas of 512 MB.
- **An erasure with the patients' share nearly full.** It copies their table, and passed beside queries with 1.49 million in 512 MB.
- **A restart, a query and an export with 1.5 million patients** in 512 MB all passed.
