# A merge that the server undid stayed in force

- **Found by** a model testing the clients and loaders, and a model that looked for faults which users report of other systems.
- **How it showed.** The results stayed with the wrong patient, and the next whole export was refused as another server's.
- **Cause.** Rows were moved for good, and nothing compared a Patient's later version with the memo of its merge.
- **Fix.** `PatientMerges` stops a load that undoes or redirects a merge while the source has events that it lacks. A whole export loads, with no option too.
- **Cost.** A delta cannot undo a merge, since moved rows do not keep their first patient.
- **Test.** `FhirRefreshTest.anUndoneMergeNeedsTheEventsThatItMoved`, `RefreshModelTest`.
- **What failed.** With `--deal`, only the site that got the Patient saw the link go. Seed 119 of the model showed that, and now every site is told (`anUndoneMergeIsSeenAtEverySite`).
