# A partial FHIR resource replaced the whole one

- **Found by** a model that looked for faults which users report of other systems.
- **How it showed.** A list of patients exported with `_elements=id` erased births, sexes and deaths.
- **Cause.** Nothing read `meta.tag`.
- **Fix.** Such a copy is tagged, and replaces no whole one, under `--replace` or within one export either. If it is a later version the load stops, since the site's copy is then out of date.
- **Cost.** Not measured.
- **Test.** `FhirRefreshTest.aSubsettedCopyReplacesNothing`.
