# A repeated undo showed a record whose linked one had withdrawn

- **Found by** a model, by reading. A test then showed it.
- **How it showed.** Both names of a renamed patient withdrew, or two records that a retired site had merged. One `--undo` said "Still hidden", and its repeat listed the patient.
- **Cause.** The first left the record hidden only for its link, and the undo of such a record counts as the admin's word that it is a stranger's.
- **Fix.** A record that an undo has held has a higher ballot than the withdrawal that holds it, and denies no link. `--other-person` says that it is a stranger's.
- **Rejected.** Asking for that option at every unsure link, which would have changed what a plain undo of a stranger does.
- **Cost.** A new option and field. An undo looks at the entries of all merged records.
- **Tests.** `WithdrawnMergesTest.aRepeatedUndoLeavesTheWithdrawalOfANameUnderOtherIds` and `anUndoLeavesTheWithdrawalOfARecordThatARetiredSiteMerged`.
