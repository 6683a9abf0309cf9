# One failed read of a segment cost a replica its vote

- **Found by** a model testing the core, with one injected I/O error.
- **How it showed.** With another replica down, the site took no write until that one returned. With all up, the replica was rebuilt for nothing. No data was lost.
- **Cause.** `CheckedFile` called every failed read damage, and a damaged replica gives up its member id. The ledger did the same when RocksDB failed a reading that a node answers by itself.
- **Fix.** Only a wrong checksum or a short file is damage. After another error the replica starts again from its checkpoint, which verifies every file, and keeps its vote. A disk that goes on failing still leads to a rebuild. In the tester's case writes went on after 1.3 s.
- **Not taken.** A plain `UncheckedIOException` would have passed the places that refuse with 503 and tell the replica, so a bad sector could have failed queries for good.
- **Cost.** None measured.
- **Tests.** `CheckedFileTest`, and `FailureTest.aReadErrorInTheStoreCostsAReplicaNoVote`. The ledger's side has none, since no test can fail RocksDB's reads.
