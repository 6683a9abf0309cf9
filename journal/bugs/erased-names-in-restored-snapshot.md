# A ledger backup brought back a snapshot whose patients had been erased

**Found by** a model testing the operator's tools.

**How it showed.** After a rebuild from a backup that was older than an erasure, a pinned snapshot had a false certain member while the site was down. With the site restored from that time too, it gave a complete, wrong cohort.

**Cause.** An erasure is safe because every snapshot with those patients has expired, which a ledger backup undoes. The site reported the erasure again, the names went, and only the site's own 410 guarded the snapshot.

**Fix.** A report says before which position the site has given up its versions. Once a rebuilt ledger has heard that, its older snapshots from before that position get 410. At first that took an erasure in the same report, and a model testing the core got a false certain member from one that came later.

That second fix kept the highest position of all rebuilds, so after a loss a later rebuild expired good snapshots, pinned ones too, as a model testing it showed. Each rebuild now has its own (`RecoveryTest.whatALostHistoryHadGivenUpDoesNotExpireTheNextOnesSnapshots`).

**Cost.** One more field in a report.

**Test.** `RecoveryTest.aSnapshotThatABackupBringsBackFromBeforeAnErasureStaysExpired`.

**Also.** A first fix marked the site missing once it had been restored. That left the outage, and a missing site with blank names gives false certain members.
