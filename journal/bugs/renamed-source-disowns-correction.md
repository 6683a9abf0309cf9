# A renamed source took its own corrected resource for another server's

- **Found by** the model test of refreshing, with FHIR seeds 9 and 1004.
- **How it showed.** A report was corrected or retracted, and the source was renamed with `--instead-of`. Later the report was recoded and its patient's merge undone, or it was filed under another patient. It then came back beside its correction, with exit code 0.
- **Cause.** Two servers may share ids, so a correction under an earlier name counts only if the patient or the content fits. Both had changed.
- **Fix.** The record that the resource names fits too. And once a load under the new name has left the event out, its placeholder says that the correction is this source's.
- **Test.** `ListedPatientsTest.aRetractionThatANewNameHasMetFollowsItsResourceToAnotherPatient` and the one after it.
