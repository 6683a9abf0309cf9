# MEDS in a Delta table was read without its log

- **Found by** a model testing input formats.
- **How it showed.** A deleted subject and an outdated value were saved, with exit 0.
- **Cause.** MEDS took every Parquet file under its folder, and never asked `TableFolder`.
- **Fix.** `TableFolder.among` looks for a log above each file, however it was named. Iceberg and Hudi are refused. Iceberg is now known by its `*.metadata.json`, since MEDS has the same two folders.
- **Cost.** Rows that were wrongly saved go with the next `--replace`.
- **Test.** The case `meds-delta`, and `MedsImportTest`.
