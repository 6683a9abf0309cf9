# An event file's retraction was undone after an unload

- **Found by** a model that wrote `IdentityModelTest`.
- **How it showed.** The file was loaded again under another name, and the retracted row then changed. Or it came back with another id of its own. No load stopped.
- **Cause.** An event file's load never stored the `Original` again, and its first load looked for no corrections of its own ids.
- **Fix.** `OutrankedRow` stores it, and the judge asks `UnloadedRows`. It costs a row for each corrected one.
- **Tests.** `IdentityFindsTest.aRetractedRowOfARenamedEventFileStopsItsChangedForm`, `ReloadLikeRefreshTest.aFilesRetractedRowStopsItsReturnWithAnotherIdAfterAnUnload`.
