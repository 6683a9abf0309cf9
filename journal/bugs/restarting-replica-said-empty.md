# A replica that could not start told its peers that it was empty

- **Found by** a model testing suspected losses.
- **How it showed.** After passing I/O errors at two ledger nodes, the lagging third formed the group again. A confirmed pin or vocabulary was lost, with a complete and wrong cohort, or a revoked token worked.
- **Cause.** After three failed starts a replica gave up its member id, and answered surveys with `EMPTY` whenever no member ran. The most advanced log then seemed to be the lagging one.
- **Fix.** `EMPTY` is now a finding: a start that read the folder without error and found no usable log sets it, and it is withdrawn before the folder is filled. In every other state without a member the answer is `STARTING`, which stops any forming. Failed starts also no longer cost the member id, so after passing errors an ordinary election follows. A replica that goes on failing is still rebuilt once a leader has proved itself.
- **Cost.** A replica whose disk fails for good now blocks the forming of its group until it is started on an empty folder. Its peers' status names it.
- **Test.** `PassingErrorTest.aLaggingReplicaDoesNotFormTheGroupWhileTheOthersCannotStart`. `aReplicaThatKeepsFailingIsRebuiltFromItsLeader` passes with or without the fix, and guards what stayed.
