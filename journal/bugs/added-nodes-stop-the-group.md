# Adding two nodes to a group of three stopped its writes

- **Found by** two models, testing the core and the operator's tools.
- **How it showed.** Every write got 503 from the edit until a new node had joined, and for the ledger every query too.
- **Cause.** Two of three seats are no majority of five nodes, so the leader took no proposal, even with all three up.
- **Fix.** With three seats of five the leader takes a proposal if all three answer, and acknowledges it only once all three have synced it.
- **Cost.** Until a fourth node has joined, a write waits for the slowest of the three. Ratis still commits at two, so a query can see a write that is not yet acknowledged while it is on two disks. If both were lost just then, the floor would stop the group until an admin acted.
- **Test.** `ResizedGroupTest.threeOfFiveAcknowledgeWhatAllThreeHaveUntilTheOthersJoin`.
- **Wrong guesses.** Holding back Ratis's commit itself would also hold back the changes of members that let the new nodes in while one of the three is down.
