# A retracted FHIR death hid the patient's real one

- **Found by** a model testing the clients, which saw it once.
- **How it showed.** A mistaken death was retracted by id. Two years later the Patient had a real one, which every load left out, with exit code 0.
- **Cause.** A correction is matched to the resource's event with the same code, whatever its date.
- **Fix.** A death on another date than the retracted one stops the load, as a table's changed row does, since it may also be the same mistake redated. `--yes` saves it, and later loads see that it is stored.
- **Cost.** That one stop. A later death with no date is still taken for the retracted one, since nothing tells them apart.
- **Test.** `FhirRefreshTest.aRetractedDeathHidesNoLaterOne`.
- **What the fix broke**, as a tester found: once the second death was retracted too, every load stopped. Its retraction now counts as the answer.
