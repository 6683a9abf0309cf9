# An overridden stop came again in a plain dealt load

- **Found by** `IdentityModelTest`, which a model wrote from the manual.
- **How it showed.** After an unload, a renumbered `--deal` load was saved with `--yes`. The next month's stopped at a new row of the retracted one's patient and code, on another date.
- **Cause.** Not traced. With `--site` it does not stop.
- **Fix.** None yet: it is open.
- **Test.** `IdentityFindsTest.aDealtStopThatWasOverriddenAfterAnUnloadDoesNotComeAgain`.
