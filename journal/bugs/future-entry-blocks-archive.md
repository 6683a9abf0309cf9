# An audit entry that was dated ahead blocked archiving

- **Found by** a model testing the ledger, by reading.
- **How it showed.** An archive stopped at that entry, and left all later ones in the ledger, however old.
- **Cause.** An archive is a run of the oldest entries, and each has the time of its own node's clock.
- **Fix.** An entry that is dated after the present goes by the next one that is not.
- **Cost.** Those entries are read once more. One whose wrong date has passed still waits for a `--before` that is later.
- **Test.** `AuditTrailTest.anEntryThatAWrongClockDatedAheadGoesWithTheNextOne`. No running cluster was given a wrong clock.
