# After two restores, a lost snapshot said that it could be finished

- **Found by** a model testing 0.6.0.
- **How it showed.** A site was restored from an older backup, took writes, and was restored from a newer backup of its first history. A snapshot from between the two kept `canBeFinished: true`, and `query --wait` waited in vain.
- **Cause.** The ledger trusted the place where the histories parted only if the backup had losses of its own. Otherwise it compared with the restored position, which was later.
- **Fix.** It trusts that place also when its own record of the earlier loss gave it.
- **Cost.** It holds for losses that are accepted in the ledger's format 9.
- **Test.** `AcceptedRestoreTest.aSnapshotFromBetweenAnOlderAndANewerBackupIsKnownToBeLost`.
- **A setup that changed.** In `ReportsTest.aLostVersionIsMarkedAndNoOtherIs`, a backup from after the first loss claimed to have logged none, as no real replica does. It now states that loss. The assertions are the same.
