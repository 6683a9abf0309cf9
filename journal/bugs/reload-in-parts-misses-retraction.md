# A retraction misses a row in a new source's second load

- **Found by** a model testing the connectors.
- **How it shows.** A retraction from before the unload is accepted, and the row stays.
- **Cause.** `Traces.followUnload` returns once the source holds rows.
- **Fix.** [A correction of an unloaded row is refused once that may have come back](unloaded-row-may-have-returned.md).
- **Test.** `ReloadFindsTest.aRetractionReachesARowInANewSourcesSecondLoad`.
