# A FHIR replay gets no stop if the folder is lost too

- **Found by** the model that mended its neighbours, by reading.
- **How it shows.** It gives other ids than before the loss, so corrections that are sent again can hit other events.
- **Cause.** Only `D/sources` shows that the site has lost loads.
- **Fix.** A source notes how many losses its site had at its last load. If there are more now, a FHIR or dealt load from a folder that does not know the source stops. A [later fix](replay-with-a-stale-folder.md) widened that.
- **Cost.** A truly new FHIR source at a restored site stops once too.
- **Test.** `LoadAfterLossTest.aReplayThatGivesOtherIdsStopsThoughTheFolderIsLostToo`.
