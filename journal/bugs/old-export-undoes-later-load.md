# A correction from an old export undid a later load

- **Found by** a model testing this release's changes to loads.
- **How it showed.** A corrected value took its event back to a merged-away record, or opened a stay that had ended.
- **Cause.** A correction is a whole event, and all that differed from the stored one counted as meant.
- **Fix.** A load that changes an event under its id leaves a `FormerValue` for each changed field. A first correction that has one gets 409, unless it restores a whole earlier form. An erasure takes those rows too.
- **Options.** A mark in the export would miss programs that build their own events. Digests in a tag would take heap for each changed event; an id lies on disk.
- **What the fix broke,** as a model testing it found. A correction from a fresh export got 409 if it restored one of two changed fields. A load now also notes the resource's version that it outdates, and a correction with the present version passes unless that is noted (`ReloadLikeRefreshTest.aCorrectionFromAFreshExportMayPutBackOneOfTwoChanges`).
- **Cost.** A row for each changed field, and two more; not timed. Where no version tells, restoring one of several changed fields takes two writes. A change across a removal and a return leaves no such row.
- **Tests.** `CorrectionsHoldTest`: `aCorrectionFromBefore…`, `aCorrectionFromAnOldExportIsRefusedInAFileToo`, `aCorrectionMayTakeBackAllThatALoadChanged`.
