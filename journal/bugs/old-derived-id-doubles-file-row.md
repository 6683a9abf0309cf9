# A correction under an old derived id doubled an event file's row

- **Found by** a model that wrote `IdentityModelTest`.
- **How it showed.** A refresh changed a row's tag, and so its id. A correction under the old id got 200, and both were stored.
- **Cause.** Only a data set's load left traces of the ids that it removed.
- **Fix.** `Traces` also leaves them for an event file's ids that follow from content.
- **Cost.** A row for each removed one, up to a data set's limit.
- **Test.** `IdentityFindsTest.aCorrectionOfADerivedIdThatARefreshHasRemovedDoublesNothing`.
