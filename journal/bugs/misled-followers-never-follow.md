# After a rollback, two followers could never take the true leader's log

- **Found by** `LostDiskTest`, which timed out once on a machine with a load of 115.
- **How it showed.** A rolled-back replica and a lagging one had elected a leader, which then learned that it lacked the floor. The floor's holder came back and was elected, but never became ready. Both followers said "lags the leader by 11 entries" for good, and the group took no writes.
- **Cause.** The misled pair had committed the entry that opens a term. It has no position, so their marks did not contradict the leader's. Ratis will not replace a committed entry, and the leader's search for a common one stops at the follower's commit. So it offered the same entry for ever.
- **Why it was rare.** The holder wins only if its log ends in a later term than the misled one. Load had caused the extra elections. Adding three of them on purpose showed the same state at the first try.
- **Fix.** A follower that rejects the very entry that it has committed last holds another history. It is told so, and rejoins.
- **Wrong guess.** We first suspected the surveys that the format switch had just added. A group that has switched sends none.
- **Cost.** None.
- **Test.** `LostDiskTest.aLeaderThatLearnsLateThatItLacksTheFloorGivesWay`, with further elections. It was not shown on separate processes.
