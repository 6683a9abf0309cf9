# An unfinished copy of a checkpoint outlived an erasure

- **Found by** a model reading the core.
- **How it showed.** Only in a test.
- **Cause.** `incoming/` was emptied only by the next copy.
- **Fix.** Forgetting history deletes it.
- **Cost.** A copy that is taken up after an erasure starts again.
- **Ruled out.** A tester once saw an erased pseudonym stay longer after a sibling's disk was emptied. In three runs of that it stayed only in the checkpoint that the sibling had borrowed, and in the log after it, and went with the loan: 34 to 40 s after the expiry, against 22 s with no loan.
- **Test.** `CatchingUpTest.forgettingHistoryDeletesWhatAnUnfinishedCopyHasLeft`.
