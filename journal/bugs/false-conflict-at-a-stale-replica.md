# A replica that was cut off refused a sound file for good

- **Found by** a model checking a record of requests against the promises.
- **How it showed.** A wrong file was unloaded, and the mended one reached the replica that had missed that. It answered 409, so the command tried no other.
- **Cause.** Loads of a named source first caught up with the ledger's floor. Plain loads did not, and threw a final conflict from the local store.
- **Fix.** Every load and unload begins with `BulkLoader.source`, which catches up or answers 503.
- **Cost.** One call to the ledger before each plain load.
- **Test.** `FailureTest.aReplicaThatMayBeBehindRefusesNoFileForGood`.
