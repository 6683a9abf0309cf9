# A merge in a delta left overlapping stays apart

- **Found by** reading the code, and shown by a model testing the clients and loaders.
- **How it showed.** The surviving patient had a readmission that a first load does not give.
- **Cause.** Moved rows were not checked against the survivor's stays.
- **Fix.** `MovedStays` stops such a load, across sites too, and asks for the Encounters. A site cannot join them itself, since it no longer has the visits.
- **Cost.** The advised delta can stop. With `--deal`, a merge that moves stays takes a second check.
- **Test.** `FhirRefreshTest.staysThatAMergeJoinsOrPartsMustComeWithIt`.
