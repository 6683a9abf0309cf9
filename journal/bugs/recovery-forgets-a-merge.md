# A recovery forgot a merge whose record had left the source

- **Found by** a model testing 0.6.0.
- **How it showed.** A lost load merged `9` into `17`, and the next whole export had only `17`. After the recovery, erasing `17` exited with 0 and left the events under `9` in a pinned snapshot. Once the ledger had lost its disks too, withdrawing `17` no longer hid `9`.
- **Cause.** No repeated load told the site of the merge. Only the ledger had it, and only to hide by. That copy also outlasted a later parting, so a withdrawal hid a stranger.
- **Fix.** The site [takes the merge back from the ledger](../merges-after-a-restore.md), and logs it. The ledger then drops its own, so a load can part it.
- **Cost.** A site that regains merges reads each FHIR source's patients once.
- **Test.** `MergesAtLossTest.aMergeWhoseRecordHasLeftOutlastsTheLossOfTheSiteAndThenOfTheLedger` and `aLoadPartsLostMergesThatTheServerHasUndoneSince`.
