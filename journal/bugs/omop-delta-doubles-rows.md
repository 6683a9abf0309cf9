# An OMOP delta kept both versions of a changed row

- **Found by** a model testing the clients and loaders.
- **How it showed.** `--add` gave a patient two sexes, two deaths and two values of one result.
- **Cause.** A changed row has a new id, and `--add` looked no further.
- **Fix.** A row of `person`, `death` or Synthea's `patients` takes the stored one's place. For other tables the command sends each key, and the site hashes it with the patient's stored rows. A match stops the load, since the key may also have been given to a new row (`RowKeys`).
- **Cost.** One more message for each row of a delta to each site, and a hash for each pair of a key and a stored row of one patient and table. Past ten billion such pairs the load stops. A corrected row's content stays at the site, without its pseudonym, until the source is unloaded.
- **Test.** `CorrectedRowsTest.aDeltaReplacesAPersonAndStopsAtAnyOtherChangedRow`, `RefreshModelTest`.
- **What review found.** A corrected row came back in changed form, a further cause of death replaced the first, and a death in `person` stayed. The first two now stop the load, and the last is replaced (`aDeltaStopsAtACorrectedRowsCodeOnItsDate`, `aDeltasDeathReplacesThatOfPersonAndNoOtherCause`).
- **What a second review found.** A row whose date had changed too was doubled if it was one of over 256, or had been corrected. Now every key is tested, on several cores, by changing only the key's bytes (`RowContent`), and a correction keeps those bytes (`aDeltaStopsAtARedatedRowAmongMany`, `aDeltaStopsAtARedatedRowThatWasCorrected`). Where they are not known, as of 0.2.0's corrections, a delta stops as a whole extract does (`CorrectedByLastReleaseTest`).
- **What was rejected.** A digest of the key on every event, which the rows of 0.2.0 lack. Stopping at every new row of a corrected patient and code, which would stop most later deltas.
- **A row under another patient**, which a model testing the clients saw, was kept for both. It now stops the load if all else is the same (`ReassignedRows`, `aDeltaStopsAtARowThatHasGoneToAnotherPatient`). That costs a scan of the delta's tables.
- **A row that no longer gives an event** left its old one standing, as a tester found. Skipped rows now send their keys too (`aDeltaStopsAtARowThatNoLongerGivesAnEvent`).
- **What cannot be known.** A row with a stored key, another patient and other content is taken for a new one, since keys get renumbered. So is one whose content over 256 rows of the delta share.
