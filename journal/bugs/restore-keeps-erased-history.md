# After a restore, an erased patient's events under a former id stayed

- **Found by** a model testing 0.6.0.
- **How it showed.** The backup was from before `9` was merged into `17`, who was then erased. After the recovery, `--erase` said that all was erased, but a pinned snapshot's export had the events under `9`.
- **Cause.** The kept rows name an erased patient by a stand-in. So the repeated merge had no key of its survivor, and the eraser did not follow it.
- **Fix.** The site [regains the merge from the ledger](../merges-after-a-restore.md) with both keys, and the repeated load keeps them (`LoadedMerges.takeOver`).
- **Cost.** None beyond that rule's.
- **Test.** `MergesAtLossTest.anErasureReachesTheFormerIdAgainThoughTheLoadNoLongerNamesTheSurvivor`.
