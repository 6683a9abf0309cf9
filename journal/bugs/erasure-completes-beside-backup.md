# An erasure was complete while a running backup still held the patient

- **Found by** two models, one testing the operator's tools, and one disks and slow readers.
- **How it showed.** `withdraw --erase` said "erased from every node's files", while a slowly read backup kept the patient in the replica's folder. The backup then ended with the patient, and its file was newer than the erasure.
- **Cause.** A backup holds hard links to a checkpoint. The erasure asked only whether the replica had deleted its own names for those files.
- **Fix.** A replica remembers how much it had forgotten when each backup began. Sites and ledger nodes count an erasure as done only once the folders of all earlier backups are gone.
- **Rejected.** Cutting the backup off: frequent erasures could then keep a large site from ever having one. Making `hasForgotten` itself wait: the ledger's scrubber would have compacted again and again meanwhile.
- **Cost.** An erasure waits for a running backup.
- **Left.** A backup from a disk too full for its folder has no links, so it is not waited for. It holds the log's tail in memory.
- **Test.** `ErasureBesideBackupTest`.
