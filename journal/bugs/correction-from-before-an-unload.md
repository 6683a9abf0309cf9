# A correction from before an unload put old fields back

- **Found by** the model that mended its neighbours, by reading.
- **How it shows.** The reload had moved a result to another visit, and the correction moves it back with 200.
- **Cause.** A site notes what a load changes, but a reload after `unload` only adds.
- **Fix.** A reload compares each event with its unloaded row, and leaves a `FormerValue` for what differs. It costs a look-up for each. That needs the reload to come [before the erasure](correction-from-before-unload-misses.md).
- **Test.** `CorrectionsHoldTest.aCorrectionFromBeforeAnUnloadKeepsWhatTheReloadChanged`.
