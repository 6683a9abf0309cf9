# Running a FHIR load twice lost a restored resource

- **Found by** a model testing the clients and loaders.
- **How it showed.** After version 1, a deletion and version 3 were loaded twice, the result was gone for good.
- **Cause.** A deletion with no version was stored as the next one, which the server never had.
- **Fix.** A deletion keeps the version that it deleted and its export's time, and a restored resource remembers the deletion that it outlived. The same deletion is then outdated. With no manifest it cannot be told from a second one, so the load stops.
- **Cost.** One more row for each restored resource, and for each dated deletion.
- **Test.** `FhirRefreshTest.aRestoredResourceOutlivesItsDeletionSentAgain`, `RefreshModelTest`.
