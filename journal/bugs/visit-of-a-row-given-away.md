# A new visit was dropped from a row that was corrected to another patient

- **Found by** `IdentityModelTest`, seeds 2051 and 2093.
- **How it showed.** The load exited with 0, and the result had no visit.
- **Cause.** The load skipped that field on purpose, but silently.
- **Fix.** It stops once. Copying the key was rejected, since it may name another visit of the corrected patient.
- **Cost.** That stop.
- **Test.** `IdentityFindsTest.aNewVisitOfAResultThatWasGivenToAnotherPatientStopsOneLoad`.
