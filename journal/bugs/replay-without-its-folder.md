# A FHIR replay gets no stop if the folder is lost too

- **Found by** the model that mended its neighbours, by reading.
- **How it shows.** It gives other ids than before the loss, so corrections that are sent again can hit other events.
- **Cause.** Only `D/sources` shows that the site has lost loads.
- **State.** Open. No fix has been tried.
- **Test.** `LoadAfterLossTest.aReplayThatGivesOtherIdsStopsThoughTheFolderIsLostToo`, which is marked as expected to fail.
