# An unfinished copy of a checkpoint outlived an erasure

- **Found by** a model reading the core.
- **How it showed.** Only in a test.
- **Cause.** `incoming/` was emptied only by the next copy.
- **Fix.** Forgetting history deletes it.
- **Cost.** A copy that is taken up after an erasure starts again.
- **Test.** `CatchingUpTest.forgettingHistoryDeletesWhatAnUnfinishedCopyHasLeft`.
