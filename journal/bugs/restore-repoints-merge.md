# A restore gave a record back its earlier survivor, and an erasure was called complete

- **Found by** a model testing the operator's tools.
- **How it showed.** A backup had `old` merged into `wrong`. It was then merged into `right`, who was erased. After the restore the site had the events again, and a repeated erasure exited with 0.
- **Cause.** A lost merge counted as made again once its record was merged into anybody.
- **Fix.** A merge that [only the restore brought back](restore-revives-mistaken-merge.md) does not count.
- **Cost.** None. `wrong` has the events again, and so is still hidden until `--undo` names that record.
- **Still open.** A record that never had an event under its own id is not named, so the erasure is called complete while the earlier survivor, hidden, has its events. The marked test after this one shows that.
- **Test.** `WithdrawnMergesTest.anErasureIsNotCompleteOnceARestoreHasGivenItsMergeToAnother`.
