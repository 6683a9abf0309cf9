# A FHIR birth came, moved or went without the rows that it dates

- **Found by** reading the code, and then shown by its test.
- **How it showed.** Each load exited 0. With `--deal`, an event over a year before a new birth stayed at another site, and an age there kept the date of a birth that had moved. At any site, ages kept their dates when the birth went, an `abatementAge` also when it moved, and the sex stayed on a birth that was dropped.
- **Cause.** Only the birth's own site compared it, and only with a new one. A dropped birth could not be told from a Patient that was dealt elsewhere. No tag showed that an end came from an age.
- **Fix.** Every site hears of the load's births, and the birth's site reports those that are new, moved or gone. The load stops at a stored row that depends on one. An end by age has `written_end=none`. A sex whose birth is dropped goes to the patient's first event at any site (`DroppedBirths`).
- **Rejected.** Comparing every birth of a delta at every site, as for tables. The advised delta repeats all Patients, so it would read all rows each time. A memo for each age would have stopped merges of records with one birth.
- **Cost.** One notice for each dealt Patient and other site. Dropping a birth or deleting a Patient also stops at a row that took its visit's date, which has the same tag as an age. Time not measured.
- **What is left.** [A Patient that never had a birth](sex-without-birth.md).
- **Test.** `ChangedLaterTest.aNewBirthStopsAtAnEventOfOverAYearBefore` and the three after it.
