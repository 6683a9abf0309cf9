# A retraction misses a row in a new source's second load

- **Found by** a model testing the connectors.
- **How it shows.** A retraction from before the unload is accepted, and the row stays.
- **Cause,** by reading. `Traces.followUnload` returns once the source holds rows.
- **State.** Open. No fix has been tried.
- **Test.** `ReloadFindsTest.aRetractionReachesARowInANewSourcesSecondLoad`, which is marked as expected to fail.
