# Two backups could bring back a snapshot whose patients the ledger had erased

**Found by** a model testing the operator's tools, by reading. It was shown on the ledger's state machine, and not on a real cluster.

**How it showed.** A ledger backup brings back a pin from before an erasure, and the site then reports that erasure. If the site is next restored from before it too, it serves the pinned version again, while the ledger has blanked some of its names. Those patients would not be joined with other sites.

**Cause.** An erasure is safe because every snapshot with those patients has expired, which a ledger backup undoes. Only the site's refusal then guarded the snapshot.

**Fix.** The ledger notes which snapshots it had when it learned of a forgotten erasure. Once the site has had a loss after that, it is missing from them.

**Cost.** Those snapshots answer incomplete, also where they had no erased patient.

**Test.** `RecoveryTest.aSnapshotFromTwoBackupsIsNotAnsweredWithNamesThatWereErasedBetween`.
