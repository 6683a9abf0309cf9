# A merge left a corrected event with the old patient

- **Found by** a model testing file formats and transport.
- **How it showed.** The survivor dropped out of a cohort, and the old record stayed a patient.
- **Cause.** Only the source's own rows were moved.
- **Fix.** A correction that did not change the patient follows its event, as its next revision. A corrected birth or sex stays, as the survivor has its own.
- **Cost.** The next correction of that event needs a revision above the one that `export` shows.
- **Test.** `FhirRefreshTest.aMergeMovesCorrectedEventsUnlessTheCorrectionChoseThePatient`.
- **What failed.** At first only an event that a merge had moved was moved back. `RefreshModelTest` showed one that was corrected while merged, and stayed with the wrong patient after the merge was undone.
- **What review found.** It also moved a feed's event whose own id had 14 characters. One with no stored digests now moves only if its resource is the source's (`aMergeLeavesAFeedsEventsAlone`).
