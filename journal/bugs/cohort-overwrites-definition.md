# `cohort` overwrote the ATLAS definition that it ran

- **Found by** a model testing the clients and readers.
- **How it showed.** The manual's `cohort --atlas study.json --out study.csv` was refused because `study.json` existed, and the advised `--force` put the record in its place.
- **Cause.** The record was named after the table, and never compared with the input.
- **Fix.** If that name is the input, the record is `NAME.record.json`.
- **Cost.** None.
- **Test.** `CohortExportTest.theRecordNeverTakesThePlaceOfTheQuestion`.
