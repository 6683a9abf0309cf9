# A leader that could call out but not be called kept the lead

- **Found by** a model testing the core, with a firewall rule on one node's port.
- **How it showed.** For the ledger's leader, no write and no query succeeded for the 25 s of the fault, and the error blamed a lost majority. For a site's leader, no write through the other replicas did.
- **Cause.** A leader checked only that its own calls were answered, and its heartbeats kept the followers from standing.
- **Fix.** A follower pings its leader as heartbeats come, and says in its replies when seven in a row got no answer. The leader hands over once such followers are a quorum, so that they can elect one of their own. It tries once in 15 s, since they may be cut apart too.
- **Measured.** With the tester's script, at over two runnable threads a core, the longest gaps were 4.2 s for writes and 5.0 s for queries at the ledger, and 3.9 s for writes at a site. That is one run.
- **Cost.** About three pings a second from each follower, and a field in its reply.
- **What it leaves.** A follower that alone cannot call the leader takes no writes, as before, and clients go to another.
- **Tests.** `NewLeaderTest.aLeaderThatNobodyCanCallHandsOver`, and `aLeaderThatOneFollowerCannotCallKeepsTheLead` for the other side.
