# Adding two nodes to a group of three stopped its writes

- **Found by** two models, testing the core and the operator's tools.
- **How it showed.** Every write got 503 from the edit until a new node had joined, and for the ledger every query too.
- **Cause.** Two of three seats are no majority of five nodes, so the leader took no proposal, even with all three up.
- **Fix.** With three seats of five the leader takes a proposal if all three answer, and `Seats.countable` keeps Ratis from committing it until all three have synced it. That only delays commits, under every leader. Entries that are not proposals pass, so new nodes can be seated while one of the three is down.
- **Cost.** Until a fourth node has joined, a write waits for the slowest of the three.
- **It then blocked its own cure.** If one of the three stopped with a write under way, nothing after that write could commit, so no new node could join. Now an added node with an empty folder needs no committed barrier, since it discards nothing; the leader still shows that it holds the floor. Once Ratis has logged the change of members, three of four seats commit the write. A leader that was elected meanwhile may change no members before its first commit (`RaftServerImpl.checkLeaderState`), so `LogCopy` sends the newcomer the log, and that copy counts as the third for that term. A node that is added with an old folder must still be emptied in that state. On a real site, writes resumed 4 s after the new nodes were started, in five runs of five; without this they did not within a minute.
- **Test.** `ResizedGroupTest.threeOfFiveCommitWhatAllThreeHaveUntilTheOthersJoin` and `addedNodesJoinWhileAWriteWaitsForAThirdThatIsDown`.
- **Wrong guesses.** The first fix held back only the acknowledgment. A model testing it showed that the write still reached a snapshot, and another site's part of a correction got 200, while it was on two disks of five.
