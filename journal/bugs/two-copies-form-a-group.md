# Two copies of one folder pass for most of its group

**Open.**

- **Found by** a model testing [the wait for removed nodes](removed-majority-returns.md), on separate processes.
- **How it shows.** A stopped ledger follower's folder is copied to two new nodes, which replace the ledger in `cluster.yaml` while the other two old nodes run on. A site with the new file acknowledges a write, and a gateway with the old one gives a complete answer without it.
- **Cause.** Renamed folders need not wait for removed nodes once most of their group's logs are at hand. `GroupSurvey.logsAtHand` counts logs, and not the seats that they came from.
- **Not tried,** for lack of time to have it tested: each node could name the member whose folder it has, so that only distinct seats count. Or renamed folders could lose the exception, which the manual does not promise.
- **Test.** `ResizedGroupTest.twoCopiesOfOneFolderAreNotMostOfItsGroup`, marked as a known bug.
