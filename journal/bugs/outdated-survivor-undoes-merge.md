# An old delta undid a merge at a site that lacked the survivor

- **Found by** seed 20101 of the refresh model.
- **How it showed.** After a dealt load, an older delta gave a merged record its events back at one site, with exit code 0.
- **Cause.** A site that is new to a source gets the link's memo, but no row of a Patient that is dealt elsewhere. It took the old copy for the newest, and dropped the link.
- **Fix.** A resource with no rows has the version of the memos that go with it (`StoredResources.storedVersion`). It costs a look-up in memory.
- **Test.** `FhirRefreshTest.anOutdatedSurvivorUndoesNoDealtMerge`.
