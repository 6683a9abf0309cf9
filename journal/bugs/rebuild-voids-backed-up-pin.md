# A rebuild voided a pin that its backup held

- **Found by** a model following other testers' leads.
- **How it showed.** The ledger restarted while site c was down. An answer was pinned, and the ledger backed up. After a rebuild from that backup the pin got 410, though c had nothing that the ledger lacked.
- **Cause.** A rebuild voided every snapshot made while any site was in doubt.
- **Fix.** It now voids only those since the restart at which a loss was found. For earlier ones, `LastingDoubts` keeps the doubted sites unknown, so answers over the others go on.
  A site's first report ends that if its history and its totals of rows, patients and notes are still the ledger's. Those totals only grow, so the site then has no write that the snapshot lacks.
- **Limit.** If that site has taken writes since the backup, nothing says whether they came before the snapshot. A request that includes it still gets 410.
- **Test.** `RecoveryTest.aRebuildKeepsASnapshotOfAnEarlierDoubtAsFarAsItsSitesBearItOut`.
