# A follower forgot a change of members in a batch that replaced its entries

- **Found by** a model reading Ratis's source beside ours.
- **How it showed.** Only in a test, where the follower went on with the old members although its log named the new.
- **Cause.** Ratis takes note of the batch's members first. The truncation then removes every list from that index on.
- **Fix.** `RaftCalls` compares the batch's last list with Ratis's, and ends the run if they differ. The next run reads it from the log.
- **Cost.** One restart of that follower, in this rare case.
- **Test.** `FollowerTest.itKnowsTheMembersOfABatchThatReplacedItsEntries`.
