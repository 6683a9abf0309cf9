# An erasure changed which of two claims to replace a record counts

- **Found by** a model testing withdrawals of merged records.
- **How it showed.** Two Patients each said that they replace a third. Erasing the one whose claim lost took the third's resources from the other.
- **Cause.** The lowest id won, and an erased id's stand-in sorts first.
- **Fix.** The lowest digest wins, which a stand-in keeps.
- **Rejected.** Letting a stand-in lose would give an erased winner's history to the other.
- **Cost.** The choice was always arbitrary, but may now differ from that of 0.4.0.
- **Test.** `WithdrawnMergesTest.anErasureDoesNotChangeWhichOfTwoClaimsCounts`. It replaces one that fixed the winner and expected a stop that was itself the bug's doing. It erases each claimant in turn, and allows no stop.
