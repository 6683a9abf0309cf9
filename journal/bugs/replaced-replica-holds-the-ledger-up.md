# A replaced replica can keep a restarted ledger from electing (open)

- **Found by** a model testing [the fix for replicas that name no seats](starting-replica-names-no-seats.md), which caused it.
- **How it shows.** A replica is replaced by one of another name, and the site has no write since. Its folders are copied, as to new disks, and the ledger restarts with one node down. The ledger elects nobody until that node starts, so nothing is served. `status` names that node; it used to ask for most replicas of the site, though all were up. By reading, a restored or empty site does the same.
- **Cause.** Copies name no seats until they have formed their group, which takes the ledger. The ledger then waits for every replica on record, and drops a removed one only at the site's next write.
- **Why it stays.** From the ledger's side this looks like a site of one whose replica was swapped for three empty ones, where the removed one holds the only marks. Going by most of the record would let two restarted nodes elect there, and perhaps lose entries. The wait loses nothing, and the fix was kept for that reason. No finer rule was built.
- **Test.** `HeardReplicasTest.aReplicaThatWasReplacedSinceTheLastWriteIsNotAwaited` is expected to fail.
