# After a rebuild, two replicas overruled the third that held an acknowledged write

**Found by** a model that ran the suspected losses on the real system.

**How it showed.** One replica had missed a write, one was rolled back, and the ledger was lost. The two elected a leader before the third started, and complete answers lacked the write for good.

**Cause.** An election trusts the ledger's floor to show a rollback, and a rebuilt ledger has none. The same floor also overwrote the replicas' own record of what was acknowledged, on which an export without the ledger relies.

**Fix.** While the ledger does not know the floor, a site's election needs what the ledger's own does: most replicas that have run without a break, or all of them. Such a floor no longer replaces a replica's record.

**Cost.** If a site restarts while the ledger is lost, it stays missing until all of its replicas are up; an empty one will do. Each election at a site asks the siblings once more. Not measured.

**Test.** `RestoredSiteTest.afterARebuildTwoRestartedReplicasWaitForTheThird`.

**Also.** Using the replicas' own records as the floor was the first plan. A record from a history that had been given up would then have made sound replicas distrust themselves.
