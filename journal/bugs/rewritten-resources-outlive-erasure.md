# An erased history returns when a merge rewrites its resources

- **Found by** a model testing loads. The manual had a warning in place of a fix.
- **How it showed.** A server merged an erased record, and rewrote its resources to the surviving id. The load stored them, and said that they stayed out.
- **Cause.** Nothing that an erasure leaves can tell those resources from the survivor's own, so the load only warned.
- **Fix.** A new merge with an erased record [stops the load](../withdrawing-merged-records.md) until the other is erased too. Hiding it is not enough, since the events would be stored.
- **What was in the way.** A load's successors end at the first erased record, so the site never saw this link. Changing their meaning would make a site of 0.4.0 move the erased corrections, so the link travels under a key of its own.
- **Test.** `WithdrawnMergesTest.aMergeThatRewritesAnErasedRecordsResourcesStops`.
