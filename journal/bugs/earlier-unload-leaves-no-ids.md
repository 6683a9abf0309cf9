# A correction misses after an earlier release's unload

- **Found by** reading [the fix for later unloads](id-passes-after-expired-unload.md), and then shown by its test.
- **How it shows.** The unload's snapshots have expired, and the reload gives the row another id. A correction from an export of before the unload gets 200 and misses.
- **Cause.** That release erased the ids with the rows.
- **State.** Open. Nothing that the site has tells such an id from a feed's own, whose revisions may come in any order.
- **Test.** `RacingReloadTest.anIdIsRefusedOnceAnEarlierReleasesUnloadHasExpired`, which is marked as expected to fail.
