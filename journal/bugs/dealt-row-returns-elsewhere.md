# A retraction misses a dealt row that has returned at another site

- **Found by** a model testing the fixes to loading.
- **How it shows.** After `unload --deal`, one site loads the data as its own. A retraction from an older export gets 200 at another site, and the row stays.
- **Cause.** `UnloadedRows` knows only of its own site's loads.
- **Fix.** A site refuses corrections of unloaded rows while it has an unloaded share of a deal.
- **Cost.** Such a correction must wait for the reload, and come from a new export.
- **Test.** `DealtCorrectionsTest.aRetractionIsRefusedOnceAnotherSiteHasLoadedItsRow`.
