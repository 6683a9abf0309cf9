# A snapshot joined normal text with the old codes of a site that started late

- **Found by** a model testing the fix of [padded patients](padded-patient-split-at-upgrade.md).
- **How it showed.** A site had `DISCHARGE` with a no-break space, and started after the others at the upgrade. A snapshot from between finished with a member of `"STATIN" AND NOT "DISCHARGE"` whom the next snapshot, with no write between, did not have.
- **Cause.** The ledger held a site back only if it saw an odd pseudonym in its directory. It sees no codes, units, tags or visits.
- **Fix.** Every site of an earlier release is unknown until it has reported that its text is normal, so such a snapshot is never finished. A replica is not ready until the ledger has taken that report, and its leader repeats the report until then.
- **Not taken.** Voiding those snapshots only once the site reports a change: the bounds that were given meanwhile would rest on its totals by old codes.
- **Ruled out.** `LedgerState.report` notes a site's old parts after it has taken the report, but nothing is published between. The second test passed before the fix.
- **Cost.** While a site has yet to start on this release, new answers have no upper bound and cannot be finished, even if its text was normal.
- **Test.** `OldSpellingsTest` in the ledger.
