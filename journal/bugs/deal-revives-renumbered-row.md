# With `--deal`, a retracted row that was renumbered came back

- **Found by** a model testing the fixes to loading again.
- **How it showed.** A row was retracted by id, and the next extract had it under another key. `load --deal --replace` saved it, without the stop that a load at one site makes.
- **Cause.** `ChangedRows` compared a site's corrected rows with the new rows of its own share, and the new key dealt the row elsewhere.
- **Fix.** Each site's check reports the corrected rows that have left (`Crosscheck`). If there are any, the command has every site check again with all of them.
- **Cost.** Such a load sends each share three times and not twice. A row that only changes sites counts as new, so it may stop a load too.
- **Test.** `CorrectedRowsTest.soDoesOneThatIsDealtToAnotherSite`, `RefreshModelTest`.
