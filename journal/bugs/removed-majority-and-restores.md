# Two tools did not know that a site waits for a removed majority

**Found by** a model testing the core, after [that wait](removed-majority-returns.md) was added.

**How it showed.** `accept-loss` succeeded at a site whose two current replicas had only left `cluster.yaml`. The site still did not serve, and once they were back with every write, a pinned snapshot stayed incomplete for good. And a backup from a full disk, restored into a site that was cut to one replica, waited for the other two.

**Cause.** `accept-loss` asks only configured replicas. A restored backup was known by having no log, and one from a full disk has some.

**Fix.** A replica that waits for removed nodes does not say what it holds, so the act is refused. A restore [marks](seats-that-are-long-gone.md) the log that it brings.

**Cost.** Removed replicas whose disks are gone must be put back empty before `accept-loss`, as they had to be for the site to serve.

**Tests.** `RestoredSiteTest.noLossIsAcceptedWhileTheSiteWaitsForARemovedMajority` and `aBackupFromAFullDiskDoesNotWaitForRemovedReplicas`.
