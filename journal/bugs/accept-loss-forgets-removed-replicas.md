# `accept-loss` gave up writes that removed replicas still held

- **Found by** a model testing the core, by reading. It was then shown in a test.
- **How it showed.** Two of three replicas were taken out of `cluster.yaml`, and an old backup was restored into the third. `accept-loss` succeeded, though the two had every write.
- **Cause.** It asked the configured replicas, and only one that had kept its log knew of the others.
- **Fix.** Each report names the site's configured and seated replicas, and the ledger keeps those of the last. It adds each replica that asks for the floor later, since a model testing the fix showed that one which was added after the last write was passed over. No loss is accepted while one of them is not configured.
- **Weighed and dropped.** The seats in the backup may be years old.
- **Cost.** Replicas whose machines are gone must be put back, empty, before `accept-loss`. A report and its answer grow by the replicas' names.
- **Test.** `RestoredSiteTest.noLossIsAcceptedWhileRemovedReplicasMayHoldMoreThanABackup`, and `RestartedLedgerTest.aReplicaThatHasOnlyAskedForTheFloorIsRememberedAcrossARestart`.
