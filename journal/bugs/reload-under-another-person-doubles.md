# A row reloaded under another person is doubled

- **Found by** a model testing the connectors.
- **How it shows.** A correction from before the unload is accepted, and both forms are live.
- **Cause,** by reading. `Traces.followUnload` traces only the patients of the load.
- **State.** Open. No fix has been tried.
- **Test.** `ReloadFindsTest.aRowThatReturnsUnderAnotherPersonIsNotDoubled`, which is marked as expected to fail.
