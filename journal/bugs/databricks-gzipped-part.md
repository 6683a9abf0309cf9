# A committed Databricks part was dropped once it was gzipped

- **Found by** a model testing the connectors.
- **How it showed.** The load left the part out, with exit 0. A last part that was never copied went unnoticed too.
- **Cause.** [An earlier fix](databricks-unlisted-file.md) compared exact names, and nothing checked that the listed files are there.
- **Fix.** Names are compared without `.gz`. A listed file that is missing beside others of its job is refused, which is the only cost.
- **Test.** `RareInputsTest.aFileThatItListsIsNeededAndMayHaveBeenGzipped`.
