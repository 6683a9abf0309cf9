# The record of an export without the ledger was on one disk

- **Found by** a model that mended the ledger's tools, by reading.
- **How it showed.** A replica gave an export while the ledger was away, and did not come back. The audit trail never had the export.
- **Cause.** The entry waited in that replica's folder alone.
- **Fix.** Its siblings keep copies under the same request id, and send them 5 s after they reach the ledger again. The ledger takes the first. A node may write only in its own name, so a copy names the exporting replica in its subject.
- **Cost.** Such an export waits up to 1 s for a silent sibling. One that returns after more than a day records the export a second time.
- **Test.** `WithoutLedgerTest.anExportIsAuditedThoughItsReplicaLosesItsDiskBeforeTheLedgerIsBack`.
