# A replaced replica can keep a restarted ledger from electing

- **Found by** a model testing [the fix for replicas that name no seats](starting-replica-names-no-seats.md), which caused it.
- **How it shows.** A replica is replaced by one of another name, and the site has no write since. Its folders are copied, as to new disks, and the ledger restarts with one node down. The ledger elects nobody until that node starts, so nothing is served. `status` names that node; it used to ask for most replicas of the site, though all were up. By reading, a restored or empty site does the same.
- **Cause.** Copies name no seats until they have formed their group, which takes the ledger. The ledger then waits for every replica on record, and drops a removed one only at the site's next write.
- **What would not do.** Going by most of the record: from the ledger's side this looks like a site of one whose replica was swapped for three empty ones, where the removed one holds the only marks.
- **Fix.** An idle site's report, every 15 s, now [renews the record](../ending-a-wait.md#a-replaced-replica) without moving the version. Each report carries its seats for that. A ledger that stops within those 15 s still waits.
- **Test.** `RestartedLedgerTest.aReplicaThatWasReplacedSinceTheLastWriteIsNotAwaited`. It replaces the marked test of `HeardReplicasTest`, which hard-coded the stale record.
