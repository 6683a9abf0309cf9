# A power cut could bring back a source folder's erased rows

- **Found by** a model, by reading. It was never seen.
- **Cause.** `SourceFolder.sweep` did not sync its deletions. The next load would have swept the files again, and none would have read them.
- **Fix.** It syncs the folder after any deletion.
- **Test.** None, since it takes a power cut of the loading host.
