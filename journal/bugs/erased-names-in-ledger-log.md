# Erased pseudonyms stayed in plain text on every ledger node

**Found by** a model testing the core under faults.

**How it showed.** After an `unload` and expiry the site's folders were clean, and all three ledger nodes' logs still had every pseudonym.

**Cause.** The ledger blanked only its working store. Sites' reports stayed in its log, and the old pages in its last checkpoint.

**Fix.** `LogScrubber`: the leader fills the log's open file and logs a `scrub`. Each node then compacts the names, takes a checkpoint, and drops its older checkpoints and log, as a site does.

**Cost.** After an erasure, at most every 10 s: 2 MiB of log, a compaction of the directory and a checkpoint. A ledger node that was down then copies a checkpoint. Not measured.

**Test.** `LogScrubberTest`.
