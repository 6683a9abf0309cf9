# A retraction misses after two unloads

- **Found by** a model testing the connectors.
- **How it shows.** Another extract is loaded and unloaded before the reload. An older retraction is accepted, and the row stays.
- **Cause,** by reading. `UnloadedRows.lastUnloads` has only the newest stamp.
- **State.** Open. No fix has been tried.
- **Test.** `ReloadFindsTest.aRetractionReachesARowAfterTwoUnloads`, which is marked as expected to fail.
