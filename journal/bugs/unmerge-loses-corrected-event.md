# A mistaken merge into an erased patient costs a corrected event

- **Found by** a model testing the operator's tools.
- **How it showed.** A record was merged into an erased one, and parted again. Its plain events returned with the next export, and its corrected one never did. Every load exited 0.
- **Cause.** The merge spread the erasure unasked. A correction is in no export, and the retraction that took its place outranks the source.
- **Fix.** Such a merge [stops the load](../withdrawing-merged-records.md), and names the record to erase.
- **Cost.** One stop. With `--yes` the correction still goes, as the stop says: keeping it would keep an erased patient's event. The event itself [can return](erasing-survivor-costs-correction.md).
- **Test.** `WithdrawnMergesTest.aMergeIntoAnErasedRecordStops`.
