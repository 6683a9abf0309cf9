# An outdated Medication changed its orders

- **Found by** a model testing the clients and loaders.
- **How it showed.** January's export, loaded again, turned an order back into warfarin.
- **Cause.** As for [a Patient](fhir-outdated-merge.md): the site took the events that were made from the copy which it dropped.
- **Fix.** A load stops if it would store events with the codes of an outdated drug, or visits beside an outdated Location that meant something else.
- **Cost.** Such an export is refused whole.
- **Test.** `FhirRefreshTest.anOutdatedMedicationChangesNoOrder`, `RefreshModelTest`.
