# A waiting part with old text voids the snapshots in which it first shows

**Open.** Nothing is lost, and no answer is wrong.

- **Found by** a model testing the fix of [padded patients](padded-patient-split-at-upgrade.md), whose price it is.
- **How it shows.** Under 0.2.0, site a takes its part of a correction for a patient with a no-break space, and gives 202. After the upgrade, site b takes the other part. For 0.2 s queries named a as missing, and their snapshot then got 410. If a is down at that time, every snapshot until its return is void, whereas with normal text they can be finished.
- **Cause.** The ledger shows the part at once, under a's old version. That version has neither the normal rows nor a number for the normal name, which a gets only when it logs the release. So the ledger marks a as unknown meanwhile.
- **Not taken.** Changing the waiting rows at the upgrade, since a snapshot of 0.2.0 may already show the part. Answering by the old text, which gave complete and wrong cohorts. Holding queries until a has reported, which helps only while it is up.
- **What would do.** The ledger would hold the release back until a had stored normal copies of the part, having first told a that no snapshot shows it. That is a new step in the protocol of corrections, which must also survive a rebuild. It was not tried, since a mistake there could tear a correction.
- **Test.** `OldSpellingsTest.anOldPartTakesEffectInASnapshotThatCanBeFinished`, marked as a known bug.
