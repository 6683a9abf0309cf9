# A replica that was cut off gave a stale backup and export

**Found by** two models, one testing the operator's tools and one the core under faults.

**How it showed.** With one of three replicas unable to reach the other nodes, `backup --site` and `export` exited 0 without writes that had been acknowledged before they began.

**Cause.** With no answer from the ledger, `Witnessing.covered` put the replica's own mark in place of every silent sibling, so a lone replica asked only itself.

**Fix.** Every acknowledged place is synced on most replicas. So `covered` now needs most replicas that cannot have forgotten one, which are those that have had the floor from the ledger since they started, or else every replica. A plain majority was the first idea, and is not enough: a sibling with an emptied disk answers too. An export without a snapshot also names the corrections that it leaves out.

**Cost.** With no ledger, a site that has restarted and has a replica down gives no export or backup. Each replica makes one more call to the ledger after it starts. Siblings have a new call, `Recall`.

**Test.** `WithoutLedgerTest`.

**Also.** If the ledger is away and most of a site's disks were lost as well, the replicas can only give all that any of them still knows of.
