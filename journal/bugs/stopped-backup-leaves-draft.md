# A stopped `backup` leaves events behind

- **Found by** a model testing the operator's tools.
- **How it showed.** After a signal, `draft-N.partial` stays beside the backups, readable by its owner.
- **Cause.** Only a normal end deletes the draft, and no later run looks for one.
- **Fix.** `Draft` deletes its open files when the process is stopped, for every command. After `kill -9` or a power cut, the next draft in that folder deletes those that have not been written for 12 hours, and `backup` names younger ones.
- **Not taken.** A lock on the draft would tell a dead writer at once, but POSIX drops it whenever the process closes any handle on the file. A process id says nothing on a shared volume.
- **Cost.** One listing of the folder for each draft, whose name the process keeps until it ends.
- **Test.** `OperatorsMishapsTest.theNextBackupRemovesOrNamesTheDraftOfAStoppedOne`. `DraftTest` has the signal and the sweep.
