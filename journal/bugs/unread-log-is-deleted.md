# A replica that could not start was rebuilt without a look at its log

- **Found by** `EveryFileCallTest` with three failures in a row.
- **How it showed.** The other replicas and the witness had been rolled back, and one replica had the only copy of a write. After three failed starts it was rebuilt from the leader, and its log was deleted and not set aside.
- **Cause.** With no member running, it asked the leader only whether that held its checkpoint, or nothing if the manifest could not be read.
- **Fix.** It reads the log without Ratis, as far as it had applied it, and asks about that. If an I/O error hides the log or the manifest, it sets its files aside. A replica with a damaged file in its checkpoint had the same gap, and now reads its log too.
- **Weighed and dropped.** Setting every unread log aside would keep erased events after each repair of a failing replica, and may need room that the disk lacks.
- **Cost.** A log that cannot be read stays in `set-aside` until the operator deletes it, as `status` says, and the rebuild needs room beside it.
- **Test.** `PassingErrorTest.aReplicaThatCannotStartKeepsALogThatItsLeaderMayLack`. On a cluster, a killed replica whose open segment could not be opened rejoined, and `status` named the folder.
