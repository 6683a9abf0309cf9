# A correction from before an unload got 200 and missed

- **Found by** a model that wrote `IdentityModelTest`.
- **How it showed.** A row got another derived id. A correction from an older export was then stored beside it, and a retraction left it.
- **Cause.** An unload left no traces of its ids, and took the earlier ones away.
- **Fix.** A reload leaves them for its patients' unloaded ids that it does not store again, and renews the earlier ones. The unload itself leaves none, since they would outlast its erasure.
- **Cost.** Until the unload's snapshots expire, each load of that source looks its patients' unloaded ids up; not timed. The first load of an unrelated source with the same patients keeps such traces too.
- **Mended later.** [An erasure before the reload](id-passes-after-expired-unload.md), [other ways to return](unloaded-row-may-have-returned.md), and [a race](correction-races-a-reload.md).
- **Tests.** `IdentityFindsTest`: `aCorrectionFromBeforeAnUnload…`. `ReloadLikeRefreshTest`: `theIdsFromBeforeAnUnload…`, and `theyAreRefusedIfTheErasureCameBeforeTheReload`.
