# A FHIR id passes on once an unload has expired

- **Found by** the model that mended its neighbours, by reading.
- **How it shows.** A death gets the id that the birth had, so a correction from an export of over a week before hits it.
- **Cause.** The unloaded rows are all that remembers their ids.
- **State.** Open. No fix has been tried.
- **Test.** `CorrectionsHoldTest.anIdDoesNotPassOnOnceAnUnloadHasExpired`, which is marked as expected to fail.
