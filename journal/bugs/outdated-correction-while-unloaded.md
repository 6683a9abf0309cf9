# An outdated correction is accepted while its source is unloaded

- **Found by** a model testing the connectors.
- **How it shows.** After the reload, the FHIR event has its old patient and date.
- **Cause,** by reading. The unload removes the `FormerValue` rows.
- **State.** Open. No fix has been tried.
- **Test.** `ReloadFindsTest.anOutdatedCorrectionOfAnUnloadedRowPutsNothingBack`, which is marked as expected to fail.
