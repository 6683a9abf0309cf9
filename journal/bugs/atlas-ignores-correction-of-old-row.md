# ATLAS ignores the corrected date of a row that 0.2.0 loaded (open)

- **Found by** a model testing the fixes to corrections.
- **How it shows.** A correction that is made from the export keeps `written_date`, `written_end` or `written_value`, and definitions read those.
- **Cause.** Such rows are exported with no mark, so nothing tells which field changed.
- **Fix.** None was built. Marking them would change an export across the upgrade, and comparing with the stored row [failed before](correction-depended-on-replica.md). Loading the data set again, as the upgrade advises, ends it.
- **Test.** `DerivedTagsTest.aCorrectionOfAnEarlierReleasesRowLosesItsWrittenDate`, which is expected to fail.
