# A recovery kept a mistaken merge, and an erasure destroyed a stranger's events

- **Found by** a model testing 0.6.0.
- **How it showed.** The backup had `9` merged into `17`. Lost loads parted them, and then took `9` out of the source. `17` was erased. After the manual's recovery, complete answers lacked `9`, also at another site, and their events in a pinned snapshot were erased.
- **Cause.** Only a load with the record's Patient parts a merge, and the kept rows no longer had it. `finish-recovery` then made the backup's merge sure, though the ledger knew better.
- **Fix.** A site that begins to recover [takes the ledger's merges](../merges-after-a-restore.md) in place of its backup's (`LostMerges`).
- **Cost.** One call to the ledger for each restore, and a new field in the site's log.
- **Test.** `MergesAtLossTest.aMistakenMergeStaysUndoneThoughItsRecordHasLeft`.
