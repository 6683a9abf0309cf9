# A retraction misses a dealt row that has returned at another site

- **Found by** a model testing the fixes to loading.
- **How it shows.** After `unload --deal`, one site loads the data as its own. A retraction from an older export gets 200 at another site, and the row stays.
- **Cause.** `UnloadedRows` knows only of its own site's loads.
- **State.** Open. No fix has been tried. It could refuse every correction of an unloaded share.
- **Test.** `DealtCorrectionsTest.aRetractionIsRefusedOnceAnotherSiteHasLoadedItsRow`, marked as expected to fail.
