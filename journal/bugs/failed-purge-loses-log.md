# One failed deletion of an old log file cost the whole log

- **Found by** a model reading Ratis's source beside ours.
- **How it showed.** Each replica failed once to delete a purged file. After a restart, the writes since the last checkpoint were gone.
- **Cause.** Ratis's log worker ignores the error and forgets the file. Later purges left a gap after it, and the repair cut all that followed a gap.
- **Fix.** `LogRepair` judges the log from the checkpoint on by itself, so nothing in an older file can cut it. A gap or damage among the older files deletes only those before it. Each purge also deletes what Ratis has left, so an erasure reaches such a file.
- **Cost.** The checkpointer's thread waits for each purge. Not measured.
- **Test.** `PassingErrorTest.aFileThatAPurgeLeftBehindCostsNoLaterEntries` and `forgettingHistoryDeletesAFileThatAPurgeLeftBehind`.
