# A retraction misses after two unloads

- **Found by** a model testing the connectors.
- **How it shows.** Another extract is loaded and unloaded before the reload. An older retraction is accepted, and the row stays.
- **Cause.** `UnloadedRows.lastUnloads` has only the newest stamp.
- **Fix.** [A correction of an unloaded row is refused once that may have come back](unloaded-row-may-have-returned.md).
- **Test.** `ReloadFindsTest.aRetractionReachesARowAfterTwoUnloads`.
