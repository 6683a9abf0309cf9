# A failed sync was trusted after the restart

- **Found by** a model reading Ratis's source beside ours.
- **How it showed.** A thin volume was full for 0.2 s. The replicas recovered and acknowledged more. At the next reboot every log had a hole, and all later writes were lost.
- **Cause.** After a failed sync Linux keeps the pages readable and marks them clean. The restart read the entry from there, and its own sync wrote nothing.
- **Fix.** Every start copies the log from the checkpoint on into new files, and syncs those, before Ratis runs. So all that a run vouches for was written and synced without error in that run. It needs no memory of the failure, which a process may not have. With no room for the copy, the replica answers reads, but acknowledges nothing and does not campaign, and restarts once there is room.
  The same mistake was in two more places. `FileCopier` resumed a file whose sync had failed: a file now has its name only once it is synced, and a partial one is copied into a new file first. A checkpoint whose sync failed was tried again with links to the same files: the replica now restores its state first.
- **Cost.** Each start writes the log since the checkpoint once more, usually about 4 MiB. A resumed copy rewrites what it had of one file. Not timed.
- **Test.** `PassingErrorTest`: `aStartWritesTheLogAfterTheCheckpointIntoNewFiles`, `aReplicaWithNoRoomToWriteItsLogAgainServesButAcknowledgesNothing` and `filesWhoseSyncFailedGoIntoNoLaterCheckpoint`; `LargeFileTest.catchUpResumesAfterARestart`. They cannot make the kernel drop a write, and check that the file is a new one. The tester's case, on ext4 over a loop device, passes too.
- **Wrong guesses.** Writing the same bytes in place would need no room. It was not tried, since its effect after a failed write depends on the file system.
