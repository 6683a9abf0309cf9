# A site's own load undid a retraction once a deal of 0.4.0 was unloaded

- **Found by** a model testing the fixes to loading. It was never released.
- **How it showed.** Release 0.4.0 dealt a source, and site b kept a retraction. After the upgrade and `unload --deal`, site a loaded the extract as its own. It exited 0, and the row was back.
- **Cause.** The fix for a needless stop let that load ask the deal's other sites for corrections. Release 0.4.0 listed none, so it asked nobody.
- **Fix.** The older stop stays unless the deal's sites are known. We did not take the sites of the unload instead, since those lack any that was retired.
- **Cost.** Such a load stops even if no site keeps a correction.
- **Test.** `LoadAfterLossTest.aSitesOwnLoadStopsOnceSuchADealIsUnloaded`.
