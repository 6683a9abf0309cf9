# An undated discharge left a MEDS stay open

- **Found by** a model testing the readers of files.
- **How it showed.** The patient was in hospital for good. No release had this.
- **Cause.** Only dated discharges were looked at.
- **Fix.** A stay whose discharge has no time has no end, and is not open. No cost.
- **Test.** `MedsRulesTest`.
