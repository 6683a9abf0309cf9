# An unloaded source's retraction stopped plain loads

- **Found by** a model that wrote `IdentityModelTest`, and one testing the fixes to corrections.
- **How it showed.** Each new result of that patient and code stopped the next month's load, even another source's, or a dealt one that had been given `--yes`.
- **Cause.** The row might be any source's, so no load noted that it had left, and each took it for one that had just done so.
- **Fix.** Its own source notes that. Another that holds rows watches only for its date or value, as for any row that has left.
- **Cost.** In a reload's later part, the row passes for a new one if its id, date and value have all changed.
- **Tests.** `IdentityFindsTest.aDealtStopThatWasOverriddenAfterAnUnloadDoesNotComeAgain`, `ReloadLikeRefreshTest.anUnloadedSourcesRetractionStopsNoPlainLoadOfAnother`.
