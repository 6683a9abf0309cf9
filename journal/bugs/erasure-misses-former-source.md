# An erasure misses a merged record in an unloaded source

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** A source was unloaded. The next export merged `old` into `new`, and was loaded under another name. After `--erase new`, an older snapshot still exported the events under `old`, though no answer listed it.
- **Cause.** A merge names only its own source, and those whose place it took by `--instead-of`.
- **Still open.** Adding every unloaded source would also take events that the erased patient never had, if the merge was mistaken.
- **Also.** A merge has only the names that its load gave. If that load changed `--ids`, erasing both of the survivor's names left the old record visible in an older snapshot, under its former name.
- **Test.** `WithdrawnMergesTest.anErasureReachesAMergedRecordInASourceOfAnotherName`, marked as a known bug.
