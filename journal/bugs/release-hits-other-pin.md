# Releasing a lost snapshot removed another snapshot's pin

**Found by** a model testing the operator's tools.

**How it showed.** After a rebuild from a backup, `snapshots release` of a lost id exited 0 and removed the pin of the snapshot that now had its sequence number.

**Cause.** `unpin` went by the sequence alone.

**Fix.** It gets 404 if the pin has another id. Entries of earlier formats replay as they did.

**Cost.** None.

**Test.** `RecoveryTest.releasingALostSnapshotLeavesThePinOfTheOneThatHasItsSequence`.
