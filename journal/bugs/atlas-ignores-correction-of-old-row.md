# ATLAS ignored the correction of a row that 0.2.0 loaded

- **Found by** a model testing the fixes to corrections.
- **How it showed.** A correction that was made from the export kept `written_date`, `written_end` or `written_value`, and definitions read those. Its `unit`, `source` and `standard` were as stale.
- **Cause.** Such rows were exported with no mark, so nothing told which field had changed.
- **Fix.** They get the mark too. A hospital's own event that only names an OMOP table gets none.
- **Cost.** The export of such a row gains the tag `as_exported` at the upgrade. That was why they had been left out.
- **What was left** is a correction [from an export of 0.2.0](atlas-ignores-correction-from-old-export.md).
- **Test.** `DerivedTagsTest.aCorrectionOfAnEarlierReleasesRowCountsToo`.
