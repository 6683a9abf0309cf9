# A group cut from two to one sometimes did not go on

- **Found by** CI, in one of two runs of the same code. A loop on two cores showed it in 4 of 400 runs.
- **How it showed.** Three nodes were cut to two, one of those was killed just after a write, and it too was taken out. The last one asked for both back. Nothing was lost.
- **Cause.** A change of members is two entries: both lists, and then the new one. The write came between them, and the leader died before it sent the second. The follower still counted the outgoing list, in which the two removed nodes are a majority.
- **Fix.** Once the first entry is committed, every later leader has it and needs the new list too, so the outgoing one no longer counts. The follower knows that from its commit index, or from a floor that lies after the entry (`RatisMember.areMembersCommitted`).
- **What must still wait.** If nothing shows the first entry to be committed, the other two may lack it and can elect each other. The manual says to cut again once `status` is well, but `status` was well in that state. Each replica now names the removed nodes that still have seats.
- **Cost.** None.
- **Wrong guesses.** That the node could not show its floor. And a first loop, which left out the test's first start, passed 96 times.
- **Tests.** `ResizedGroupTest.aGroupIsCutToOneJustAfterItWasCutToTwo` forces the order, and `aCutToTwoThatNobodyElseHasIsNoStepTowardsOne` holds the limit. `removedNodesThatReturnOnTheirOldDisks…` is unchanged but for its mark.
