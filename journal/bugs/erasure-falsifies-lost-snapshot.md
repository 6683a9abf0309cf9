# After `accept-loss`, a refused load gave a lost snapshot a false certain member

**Found by** a model testing the operator's tools.

**How it showed.** The lost data was sent again and refused for one row. The lost snapshot then had a certain member who was not in its cohort.

**Cause.** An erasure blanks the same names in the site's earlier histories. The site guards its own versions against that, but not the lost ones, so the patient was no longer known to the missing site.

**Fix.** Once an erasure has reached an earlier history, the site's lost versions are handed out as unknown: they may know anyone.

**Cost.** Answers on those snapshots have no upper bound. Keeping the names instead would have kept them past an erasure.

**Test.** `RecoveryTest.aLostVersionMayKnowAnyoneOnceAnErasureHasReachedItsPatients`.

**Also.** Names that 0.2.0 had already blanked in this way left no record, so its lost snapshots are not marked.
