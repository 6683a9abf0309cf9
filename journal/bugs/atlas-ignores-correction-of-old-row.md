# ATLAS ignored the correction of a row that 0.2.0 loaded

- **Found by** a model testing the fixes to corrections.
- **How it showed.** A correction that was made from the export kept `written_date`, `written_end` or `written_value`, and definitions read those. Its `unit`, `source` and `standard` were as stale.
- **Cause.** Such rows were exported with no mark, so nothing told which field had changed.
- **Fix.** They get the mark too. A hospital's own event that only names an OMOP table gets none.
- **Cost.** The export of such a row gains the tag `as_exported` at the upgrade. That was why they had been left out.
- **What no mark can mend.** A correction from a file that 0.2.0 exported, and one that 0.2.0 stored, say nothing of which field changed: the same event comes of correcting another row's other field. Comparing with the stored row [failed before](correction-depended-on-replica.md), and compaction drops that row. They are taken as they are stated, and the manual and the changelog say what to send.
- **Test.** `DerivedTagsTest.aCorrectionOfAnEarlierReleasesRowCountsToo`. What stays open is `aCorrectionFromAnEarlierReleasesExportLosesItsWrittenDate`, which is expected to fail.
