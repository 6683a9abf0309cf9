# After a restore from before a change of `--ids`, withdrawals missed the former name

- **Found by** reading, for a name with its own withdrawal, and by a model testing the operator's tools.
- **How it showed.** After `accept-loss`, `withdraw local:a:p` called the name unknown, and answers listed `p`. An erasure was called complete while the site had the patient's events.
- **Cause.** The ledger set a site's merges aside at a loss, but not its changes of ids.
- **Fix.** It keeps those too, for the ordinals that the backup brought back. Withdrawals follow them, and an erasure names the record to settle.
- **Wrong guess.** That ordinals are of no use after a loss. Only those past the backup's last go to other people.
- **Cost.** One bit for each patient of such a site, in the ledger. A patient who first came after the backup is linked only once the change is loaded again.
- **Tests.** `WithdrawnMergesTest.aWithdrawalFollowsAChangeOfIdsThatARestoreHasUndone` and `aRestoredFormerNameWithItsOwnWithdrawalHoldsAnErasureUp`.
