# An OMOP delta kept both versions of a changed row

- **Found by** a model testing the clients and loaders.
- **How it showed.** `--add` gave a patient two sexes, two deaths and two values of one result.
- **Cause.** A changed row has a new id, and `--add` looked no further.
- **Fix.** A row of `person`, `death` or Synthea's `patients` takes the stored one's place. For other tables the command sends each key, and the site hashes it with the patient's stored rows. A match stops the load, since the key may also have been given to a new row (`RowKeys`).
- **Cost.** One more message for each row of a delta to each site. Among over 256 rows of one patient and table, only those of the same date are tested. A corrected row is known only by its patient, code and date.
- **Test.** `CorrectedRowsTest.aDeltaReplacesAPersonAndStopsAtAnyOtherChangedRow`, `RefreshModelTest`.
- **What review found.** A corrected row came back in changed form, a further cause of death replaced the first, and a death in `person` stayed. The first two now stop the load, and the last is replaced (`aDeltaStopsAtACorrectedRowsCodeOnItsDate`, `aDeltasDeathReplacesThatOfPersonAndNoOtherCause`).
- **Still open.** A row whose date has changed too, if it was corrected or is one of over 256 (`aDeltaStopsAtARedatedRowAmongMany`, marked). Testing every key against every row is quadratic; storing a digest of the key was not tried.
