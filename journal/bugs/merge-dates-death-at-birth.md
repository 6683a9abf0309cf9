# A merge into a new patient put their death right after their birth

- **Found by** a model testing the fixes to loading again.
- **How it showed.** A FHIR delta merged a record into a new Patient who was dead with no date, or undid a first load's merge of one. The death lay before all the moved events, with exit code 0.
- **Cause.** A death's last events were noted by the patient's number, which a new patient does not have yet.
- **Fix.** Such patients' last events are noted by name.
- **Cost.** About 160 bytes of heap for each new patient of a FHIR delta, which are counted.
- **Test.** `FhirRefreshTest.aNewSurvivorsDeathFollowsTheEventsThatItGains`, at one site and dealt.
