# A restore that failed or was killed could leave part of the backup

- **Found by** `EveryFileCallTest` with three failures in a row.
- **How it showed.** The next restore was refused, since the node held data. If the node was started instead, it had the checkpoint without the log after it, and its site waited for `accept-loss`. The unpacked files stayed too, where no erasure reached them.
- **Cause.** It built the replica's folder in place, and relied on deleting it after a failure.
- **Fix.** It builds the folder under `restoring`, and one rename puts it in place. The next restore, or the node's start, deletes what a failed one left.
- **If the disk fails after that rename**, and the rename cannot be undone either, the command fails and the node has the whole backup.
- **Cost.** None measured.
- **Test.** `EveryFileCallTest.aRestoreWhoseDiskFailsForGoodLeavesAllOfTheBackupOrNone` fails all calls from each one on. On a cluster, a `restore` that was killed half-way left only `restoring`, which the node deleted as it started.
