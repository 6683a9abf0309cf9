# After a rebuild, running gateways stopped renewing the sites' totals

**Found by** a model testing the operator's tools.

**How it showed.** New codes were not found by search, and a `counts` token got a count over mixed units in place of a refusal.

**Cause.** A gateway ignored every snapshot with a lower sequence than it had seen, and a rebuilt ledger numbers them again.

**Fix.** It compares the epoch of a snapshot's versions first. Nothing else orders snapshots by sequence.

**Cost.** None.

**Test.** `RebuildLedgerTest.aLostLedgerComesBackWithOrWithoutItsBackupAndCorrectionsStayWhole`.
