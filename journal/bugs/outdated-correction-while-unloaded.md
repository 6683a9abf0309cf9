# An outdated correction is accepted while its source is unloaded

- **Found by** a model testing the connectors.
- **How it shows.** After the reload, the FHIR event has its old patient and date.
- **Cause.** The unload removes the `FormerValue` rows.
- **Fix.** The correction is checked against the unloaded row and the unloaded `FormerValue`s, and gets 409.
- **Cost.** A few look-ups for each such correction; not timed.
- **Test.** `ReloadFindsTest.anOutdatedCorrectionOfAnUnloadedRowPutsNothingBack`.
