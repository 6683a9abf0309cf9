# A file that was reloaded without `--replace` undid a retraction

- **Found by** a model testing the connectors.
- **How it showed.** After `unload`, the file brought the row back with another tag, and so another id. It exited with 0.
- **Cause.** The judge passed over event files that only add.
- **Fix.** It also judges the first load into an emptied source.
- **Cost.** The stop that `--replace` would give.
- **Test.** `ReloadFindsTest.aFilesRetractionHoldsIfItsEmptiedSourceIsAddedTo`.
