# A date of death that was "not applicable" was a death

- **Found by** a model testing the readers of files.
- **How it showed.** `_deceasedDateTime` with the null flavor `NA`, or the reason `unsupported`, gave `PERSON:death`.
- **Cause.** Only two codes of one extension were known.
- **Fix.** Both extensions are read. `unknown` and `masked` still mean a death with no date, as servers use them. No cost.
- **Test.** "A date of death that does not apply…" in `fhir-rules.txt`.
