# A site's own load undoes a retraction of a deal of 0.4.0

- **Found by** a model testing the fixes to loading.
- **How it shows.** Release 0.4.0 dealt the source, and another site keeps a retraction. After `unload --deal`, the load exits with 0 and the row is back.
- **Cause.** That release noted no sites, so `Deals.stopsAfterUnload` asks nobody. [The fix of a needless stop](own-load-stops-after-dealt-unload.md) lifted the stop that had covered this.
- **State.** Open. No fix has been tried. The unload could note its own sites.
- **Test.** `DealtCorrectionsTest.aSitesOwnLoadStopsForACorrectionOfAnEarlierReleasesDeal`, marked as expected to fail.
