# Counting one dense patient's rows filled a replica's heap

- **Found by** a model testing as a newcomer. Another made it worse with tags.
- **How it showed.** With 200,000 events of one patient that have `row_codes`, `CODES OF` paused replicas of 512 MB for about a second, and the healthy site was named missing in 10 of 47 tries. With 150,000 events of 32 distinct tags each, one query left the replica unresponsive.
- **Cause.** To join a row's events, `EventRows` kept a whole copy of each, tags included, and charged it a flat 384 bytes. `DerivedSelection` kept such copies too.
- **Fix.** Both keep a `Fingerprint`, and `EventRows` the five numbers that an event would give. The second query is now answered. The tester's script named the site in 3 of 25 tries before, and in none of 50 after, on a machine that was busier still.
- **Not changed.** A gateway cannot tell a long collection from a paused node, whatever fills the heap.
- **Cost.** One patient's rows of one time and visit are told apart by a hash of 128 bits. Its time was not measured.
- **Tests.** `DenseHistoriesTest.rowsAreCountedThoughTheirTagsExceedTheHeap`, `FingerprintTest`.
