# An OMOP delta kept both versions of a changed row

- **Found by** a model testing the clients and loaders.
- **How it showed.** `--add` gave a patient two sexes, two deaths and two values of one result.
- **Cause.** A changed row has a new id, and `--add` looked no further.
- **Fix.** A row of `person`, `death` or Synthea's `patients` takes the stored one's place. For other tables the command sends each key, and the site hashes it with the patient's stored rows. A match stops the load, since the key may also have been given to a new row (`RowKeys`).
- **Cost.** One more message for each row of a delta to each site. Among over 256 rows of one patient and table, only those of the same date are tested. A row that was corrected by id cannot be tested.
- **Test.** `CorrectedRowsTest.aDeltaReplacesAPersonAndStopsAtAnyOtherChangedRow`, `RefreshModelTest`.
