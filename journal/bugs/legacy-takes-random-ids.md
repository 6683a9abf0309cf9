# `unload --source legacy` takes a feed's random ids

- **Found by** the model that mended its neighbours, by reading.
- **How it shows.** Events whose ids are `h` and 16 random characters go with it.
- **Cause.** Nothing but its shape tells an id that 0.1.0 derived.
- **State.** Open. No fix has been tried.
- **Test.** `UpgradeReloadTest.aFeedsRandomIdOutlastsTheUnloadingOfLegacy`, which is marked as expected to fail.
