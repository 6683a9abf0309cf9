# An erasure misses a merged record in an unloaded source

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** A source was unloaded. The next export merged `old` into `new`, and was loaded under another name. After `--erase new`, an older snapshot still exported the events under `old`, though no answer listed it.
- **Cause.** A merge names only its own source, and those whose place it took by `--instead-of`.
- **Fix.** It also names the unloaded sources that have no known successor, which corrections presume to be the same server too. Only the merged record's rows go from those.
- **Cost.** If such a source was another server's, older snapshots lose its rows under that same pseudonym.
- **Also.** If the merging load changed `--ids`, the old record stayed in older snapshots under its former name. The purge now follows [that change](withdrawal-misses-other-ids.md) too.
- **Test.** `WithdrawnMergesTest.anErasureReachesAMergedRecordInASourceOfAnotherName` and `anErasureReachesTheNamesFromBeforeAMergeWithOtherIds`.
