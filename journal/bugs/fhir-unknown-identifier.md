# A whole export dropped resources whose patient it could not find

- **Found by** reading the code.
- **How it showed.** A result whose subject was an identifier that no Patient had, or several, was skipped with exit code 0.
- **Cause.** An export with any Patient and no `_since` was excused.
- **Fix.** It stops until `--yes`, as a delta does. So does an age whose Patient is missing.
- **Cost.** Such exports need `--yes`.
- **Test.** `FhirRefreshTest.aPatientWhomNoIdentifierFitsStopsAWholeExport`.
