# A replica that was slow to open a checkpoint never caught up

- **Found by** a model testing suspected losses.
- **How it showed.** With 45 s to open a checkpoint, and large writes going on, it copied one after another.
- **Cause.** Only reads renewed the loan, which keeps the later log and its attachments, so it ended 30 s after the copy. And the leader's first message after the opening said `BEHIND`, from the position that the follower had before it.
- **Fix.** `LoanKeeper` renews the loan while the checkpoint is opened, and then while the replica advances, until it has passed the lender's newest checkpoint. A lender that is short of disk refuses. The leader asks a follower that was away for its position before it judges it.
- **Cost.** The lender keeps its log, and an erasure there waits, for as long as that takes. If the lead changes meanwhile, the copy may be repeated. One new call within a group.
- **Test.** `CatchingUpTest.theLogIsKeptForAReplicaThatOpensACheckpointForLongerThanItsLoan`.
- **Wrong guesses.** Renewing the loan seemed enough. The test then showed the second cause.
