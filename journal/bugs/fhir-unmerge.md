# A merge that the server undid stayed in force

- **Found by** a model testing the clients and loaders, and a model that looked for faults which users report of other systems.
- **How it showed.** The results stayed with the wrong patient, and the next whole export was refused as another server's.
- **Cause.** Rows were moved for good, and nothing compared a Patient's later version with the memo of its merge.
- **Fix.** An event that a merge files under another patient keeps a digest of the record that it names, in the tag `record`, and `PatientMerges` moves it back or on. Corrections follow.
- **Cost.** One more tag. The load still stops if 0.2.0 made the merge, if a stay was joined or a date borrowed meanwhile, or if it lacks another record that was merged into the same survivor.
- **Test.** `FhirRefreshTest.anUndoneMergeGivesTheEventsBack`, `RefreshModelTest`.
- **What failed.** With `--deal`, only the site that got the Patient saw the link go. Seed 119 of the model showed that, and now every site is told (`anUndoneMergeIsSeenAtEverySite`).
- **What review found.** A `replaces` link that went undid nothing without the old Patient, since a merge's memo was found only by that one's id. Reading on showed four more: the old Patient alone undid a merge that the survivor's link still made, a merge into an absent Patient undid that one's own merge, deleting the Patient that had the link undid nothing, and a `replaces` link alone removed the old record's death.
- **What the model found**, once it had both kinds of link and sent bare changes: a merged record's death stayed beside one that the survivor gained later.
- **Their fix.** Each link is stored with the Patient that has it, and goes with that resource (`MergeLink`). A merge is undone when its last link goes. Where the result depends on a Patient that the load lacks, it stops. It costs a row for each link, which holds both pseudonyms until the source is unloaded (`aMergeIsUndoneWhenTheSurvivorsLinkGoes` and the two after it).
- **What a tester found then.** Undoing the second of two merges without the first record left its corrected event behind, and now stops (`aChainOfMergesIsNotUndoneInPartUnderACorrection`). A link by an identifier was taken for gone if the delta lacked that Patient, and now stops too (`aLinkByAnIdentifierNeedsThatPatient`).
- **What cannot be known.** Release 0.2.0 stored neither id of a merge. Its `replaces` link is known once a load has had it, which the upgrade's reload does.
