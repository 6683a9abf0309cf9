# A correction from before an unload got 200 and missed

- **Found by** `IdentityModelTest`, which a model wrote from the manual.
- **How it showed.** A source was unloaded, and reloaded with a row renumbered. A correction from the older export doubled the row, and a retraction left it.
- **Cause.** Not traced. The manual says that a source forgets its removed ids when it is unloaded.
- **Fix.** None yet: it is open.
- **Test.** `IdentityFindsTest.aCorrectionFromBeforeAnUnloadDoublesNothing`.
