# A correction from before an unload puts old fields back

- **Found by** the model that mended its neighbours, by reading.
- **How it shows.** The reload had moved a result to another visit, and the correction moves it back with 200.
- **Cause.** A site notes what a load changes, but a reload after `unload` only adds.
- **State.** Open. No fix has been tried.
- **Test.** `CorrectionsHoldTest.aCorrectionFromBeforeAnUnloadKeepsWhatTheReloadChanged`, which is marked as expected to fail.
