# Just after a site shrank, an export without the ledger could be stale

**Found by** a model testing changes of a group's size, by reading.

**How it showed.** One of three replicas missed a write, the other two were taken out of `cluster.yaml`, and the ledger was away. The one that stayed gave an export and a backup without the write.

**Cause.** `Witnessing.covered` counted the configured replicas, so this one was all of them.

**Fix.** It also counts the seats, both as the most advanced log has them and as that replica has applied them. A mark that was told under earlier seats may have reached none of today's replicas, so the export also waits for all that this replica has applied.

**Cost.** Without the ledger, a site gives no export while too few of its seats answer. A replica that lags a sibling and has no leader refuses, and that sibling serves.

**Test.** `WithoutLedgerTest.removedReplicasCountUntilTheyHaveLostTheirSeats`.
