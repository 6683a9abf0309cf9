# A Synthea procedure in ICD-9 was a diagnosis

- **Found by** a model testing the readers of files.
- **How it showed.** 8154 became `ICD9CM:815.4`.
- **Cause.** Only FHIR used `procedureCode`.
- **Fix.** Synthea does too, and `Mended` gives the earlier ids. No cost.
- **Test.** `RareInputsTest`.
