# A row reloaded under another person is doubled

- **Found by** a model testing the connectors.
- **How it shows.** A correction from before the unload is accepted, and both forms are live.
- **Cause.** `Traces.followUnload` traces only the patients of the load.
- **Fix.** [A correction of an unloaded row is refused once that may have come back](unloaded-row-may-have-returned.md).
- **Test.** `ReloadFindsTest.aRowThatReturnsUnderAnotherPersonIsNotDoubled`.
