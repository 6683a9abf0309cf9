# A merge that the server undid stayed in force

- **Found by** a model testing the clients and loaders, and a model that looked for faults which users report of other systems.
- **How it showed.** The results stayed with the wrong patient, and the next whole export was refused as another server's.
- **Cause.** Rows were moved for good, and nothing compared a Patient's later version with the memo of its merge.
- **Fix.** An event that a merge files under another patient keeps a digest of the record that it names, in the tag `record`, and `PatientMerges` moves it back or on. Corrections follow.
- **Cost.** One more tag. The load still stops if 0.2.0 made the merge, if a stay was joined or a date borrowed meanwhile, or if it lacks another record that was merged into the same survivor.
- **Test.** `FhirRefreshTest.anUndoneMergeGivesTheEventsBack`, `RefreshModelTest`.
- **What failed.** With `--deal`, only the site that got the Patient saw the link go. Seed 119 of the model showed that, and now every site is told (`anUndoneMergeIsSeenAtEverySite`).
- **Still open**, found by a model reviewing this fix: a `replaces` link that goes undoes nothing if the load lacks the old Patient, since a merge's memo is found only by that one's id (`aMergeIsUndoneWhenTheSurvivorsLinkGoes`, marked). No fix was tried.
