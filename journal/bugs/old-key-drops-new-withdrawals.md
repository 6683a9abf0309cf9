# A backup with the old key dropped the withdrawals under the new secret

- **Found by** a model testing the ledger's fixes.
- **How it showed.** A patient withdrew after `rebuild-ledger --lost-secret`. After a further rebuild from a backup that had the old key, answers listed them again, with no warning.
- **Cause.** The ledger opened all of the sites' entries with its one key.
- **Fix.** An entry whose seal fits the present secret, or the key wrapped under it, is sealed anew with the ledger's key. Its ballot stays, so the later act still wins.
- **Cost.** Those entries are in the list twice.
- **Test.** `WithdrawnPatientsTest.aBackupWithTheOldKeyKeepsWhatWasWithdrawnUnderTheNewSecret`.
