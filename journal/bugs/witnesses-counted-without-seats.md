# A replica that was a minority of its seats spoke for its site

- **Found by** a model that mended [an export after a cut](export-after-a-cut.md), by reading. Both forms were then shown in tests.
- **How it showed.** With two of a site's three replicas taken out of `cluster.yaml` but still seated, the third was enough to witness a revocation, and to let two restarted ledger nodes elect a leader. The two could be put back and vouch for a ledger that was rolled back, or hold the only mark of an entry that it had lost.
- **Cause.** `WitnessQuorum.tell` and `SiteWitness.awaitedSites` counted configured replicas alone.
- **Fix.** They count seats too, as the review does, and all three do so in `HeardReplicas`. The third such count, for status without the ledger, has [its own rule](revoked-token-reads-status.md).
- **Cost.** A site that waits for a removed majority counts as down for those two purposes.
- **Tests.** `RestartedLedgerTest.aReplicaThatIsAMinorityOfItsSeatsIsNoWitnessOfARevocation` and `twoRestartedNodesWaitForTheSeatsOfASiteThatWasCut`. They show the refusals; the rollback itself was not run.
