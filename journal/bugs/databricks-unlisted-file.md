# A file of a failed Databricks task was read

- **Found by** a model testing the readers of files.
- **How it showed.** Its rows were loaded beside those of the repeated task.
- **Cause.** Only the list `removed` was read.
- **Fix.** A job with a marker has only the files in `added`. The vendor documents the markers but not their lists, so this follows from the names. No cost.
- **Test.** `RareInputsTest`.
