# Queries with many long lists ended a replica

- **Found by** a model that reviewed the code. Another showed it on a cluster.
- **How it showed.** A replica of 0.2.0 with 512 MB and 260,000 codes got eight queries at once, each with 120 lists of 128 codes. It ended with `OutOfMemoryError` within 6 s.
- **Cause.** A list's table of the store's codes, of up to 1 MB, was made after the list had been weighed for its cache, which held it firmly. `SharedReads` likewise grows after it is entered.
- **Fix.** Both are held softly, as the caches' filters are, so they give way before the heap runs out. The same eight queries were answered in 22 s on a busy machine.
- **Rejected.** Weighing each list at its most would have made a query with many lists evict its own filters.
- **Cost.** A table that gave way is made again. Not measured.
- **Test.** `ManyListsTest`, which runs out of heap if the tables are held firmly. No case is known in which `SharedReads` alone fills the heap.
