# A wholly retracted stay stopped a load under a new source name

- **Found by** a model testing the fixes to corrections.
- **How it showed.** An open stay was retracted, and its later discharge left out. The same export with `--instead-of` stopped at that discharge, and its only way on was to save it.
- **Cause.** Whether a resource was wholly retracted was asked only of the load's own source, and not on its first load.
- **Fix.** `StoredResources.lastEventsOf` finds the resource's other events under each earlier name, and from before an unload. It costs a few look-ups for each corrected resource.
- **Test.** `ReloadLikeRefreshTest.onlyAWhollyRetractedStayGainsNoDischarge`.
