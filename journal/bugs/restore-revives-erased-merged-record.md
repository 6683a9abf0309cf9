# A restore brought back an erased patient's merged events unnoticed

- **Found by** a model testing the operator's tools.
- **How it showed.** After a backup, `old` was merged into `new`, who was erased. The restore brought the events back under `old`, hidden, and a repeated erasure said that it was complete.
- **Cause.** Only the site kept the merge.
- **Fix.** At `accept-loss` the ledger sets its copy of the merges aside, until the site has them again. Withdrawals still follow them. No erasure is complete while one leads into an erased patient, and the command names the record.
- **Rejected.** Erasing that record unasked: the merge may have been mistaken.
- **A change of `--ids`** that a restore undoes had the same effect. The copy has only ordinals, which a loss may give to others, so the ledger goes by names: a restored site's hidden name whose other name is erased must be settled. This reads the site's names at each look, and also stops where the restore undid nothing. That [was not enough](restore-forgets-change-of-ids.md). `anErasureIsNotCompleteOnceARestoreHasUndoneItsChangeOfIds` tests it.
- **Test.** `WithdrawnMergesTest.anErasureIsNotCompleteOnceARestoreHasUndoneItsMerge`.
