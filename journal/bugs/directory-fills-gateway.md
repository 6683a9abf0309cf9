# A gateway did not count the patient directory

- **Found by** a model that read the journal. It was not shown on a real cluster.
- **How it showed.** By reading: queries had half of the heap whatever the directory took, an erasure made a second copy, and a directory that did not fit would end the gateway at every start.
- **Cause.** Nothing weighed it.
- **Fix.** Past a quarter of the heap it takes from the queries' budget. Past 60% the gateway stops copying, and refuses with the remedy. A second copy is made only if both fit.
- **Cost.** Where two copies do not fit, erased names stay in that gateway's memory until it restarts, though no answer can reach them.
- **The ledger** keeps the directory and corrections in RocksDB. Its heap has only the parts that a site has yet to settle, each of which is also among that site's bounded notes.
- **Test.** `DirectoryTest.aDirectoryThatWouldFillTheHeapIsNotCopiedAndSaysSo`.
