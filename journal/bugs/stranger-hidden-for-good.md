# A merge that no load could part hid a stranger for good

- **Found by** a model testing the fixes of withdrawals.
- **How it showed.** A site loaded its own numbers as the network's, with 17 merged into 18, and then gave `--ids local`. When another site's 17 withdrew, no `--undo` showed that site's 18. A retired site's mistaken merge did the same.
- **Cause.** Both links stayed sure, and only a load ends a sure link.
- **Fix.** They are [unsure](../withdrawing-merged-records.md) now. An undo also denies the unsure links of the records that are surely merged with a named one, whose ids no answer lists.
- **Cost.** If both records of a retired site's merge were withdrawn, an undo of one shows that one.
- **Tests.** `WithdrawnMergesTest.aMergeUnderFormerIdsHidesNoStrangerForGood` and `aRetiredSitesMergeHidesNobodyForGood`. `aMergeIsSureAgainOnceItsIdsAreBack` guards the way back.
