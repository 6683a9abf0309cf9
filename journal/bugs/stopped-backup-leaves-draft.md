# A stopped `backup` leaves events behind

- **Found by** a model testing the operator's tools.
- **How it showed.** After a signal, `draft-N.partial` stays beside the backups, readable by its owner.
- **Cause.** Only a normal end deletes the draft, and no later run looks for one.
- **State.** Open. Worse bugs came first, and no fix has been tried.
- **Test.** `OperatorsMishapsTest.theNextBackupRemovesOrNamesTheDraftOfAStoppedOne`. It is marked as expected to fail.
