# A MEDS delta gave two births, sexes and deaths

- **Found by** a model following the testers' leads.
- **How it showed.** A delta mended a subject, who was then female and male, and dead by the old date.
- **Cause.** Changed rows are found by their key, or by a table that has one row for each person. MEDS has neither.
- **Fix.** A delta stops at a keyless row whose birth date, death date or sex differs from a kept row's.
- **Cost.** New keyless rows are read once more.
- **What was weighed.** Replacing the earlier row would guess: MEDS allows several, and a further part is no newer than the first. Other changed rows of MEDS still cannot be told from new ones.
- **Test.** `RowsInTwoLoadsTest.anotherBirthSexOrDeathStopsAMedsDelta`.
