# A correction under an event file's removed id doubled its row

- **Found by** `IdentityModelTest`, which a model wrote from the manual.
- **How it showed.** A refresh changed a row that had no id of its own. A correction under its former derived id got 200, and both were stored.
- **Cause.** Not traced. Only data sets' removed ids seem to be remembered.
- **Fix.** None yet: it is open.
- **Test.** `IdentityFindsTest.aCorrectionOfADerivedIdThatARefreshHasRemovedDoublesNothing`.
