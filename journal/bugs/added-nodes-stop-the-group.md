# Adding two nodes to a group of three stopped its writes

- **Found by** two models, testing the core and the operator's tools.
- **How it showed.** Every write got 503 from the edit until a new node had joined, and for the ledger every query too.
- **Cause.** Two of three seats are no majority of five nodes, so the leader took no proposal, even with all three up.
- **Fix.** With three seats of five the leader takes a proposal if all three answer, and `Seats.countable` keeps Ratis from committing it until all three have synced it. That only delays commits, under every leader. Entries that are not proposals pass, so new nodes can be seated while one of the three is down.
- **Cost.** Until a fourth node has joined, a write waits for the slowest of the three. If one of them stops with a write under way, that write blocks the log, and the new nodes cannot join until it is back or the edit is undone. That is a known issue.
- **Test.** `ResizedGroupTest.threeOfFiveCommitWhatAllThreeHaveUntilTheOthersJoin`.
- **Wrong guesses.** The first fix held back only the acknowledgment. A model testing it showed that the write still reached a snapshot, and another site's part of a correction got 200, while it was on two disks of five.
