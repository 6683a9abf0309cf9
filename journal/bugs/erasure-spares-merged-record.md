# An erasure spares the events that a merge brought

- **Found by** a model testing the operator's tools.
- **How it showed.** After `old` was merged into `new`, and `new` was "erased from every node's files", a pinned snapshot still listed and exported the events under `old`.
- **Cause.** The purge went by the named patient's number alone.
- **Fix.** The purge also names the records that [were merged](../withdrawing-merged-records.md) into an erased patient. Their rows that the merging source has since lost leave every version. The old id is hidden.
- **Rejected.** Erasing the old id too cannot be undone if the merge was mistaken. Purging all rows of its number would take a feed's events, which the named patient never had.
- **Cost.** One more pass over the patients' column for each source with such merges. The ledger keeps the old pseudonym.
- **Test.** `WithdrawnMergesTest.anErasureTakesWhatAMergeBroughtFromOlderSnapshotsAndNoMore`.
