# `accept-loss` was granted while a replica with every write replayed its log

**Found by** a model that ran the suspected losses on the real system.

**How it showed.** A copied folder held everything. Asked every 50 ms while it started, `accept-loss` succeeded, and a pinned snapshot was incomplete for good.

**Cause.** A rejoining replica answered with what it had applied so far.

**Fix.** A replica that has not applied the floor says nothing while its log has it, while it replays, or while it is between two members, as when it forms its group again.

**Cost.** None.

**Test.** `RestoredSiteTest.noLossIsAcceptedWhileAReplicaHasLoggedTheWritesAndNotAppliedThem`.
