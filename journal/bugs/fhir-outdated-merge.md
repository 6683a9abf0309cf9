# An outdated Patient merged its record again

- **Found by** a model testing the clients and loaders.
- **How it showed.** An older export moved all of a patient's events to another, newer ones too.
- **Cause.** The site dropped the outdated resource, but applied the link that the command had read from it.
- **Fix.** A load stops if a merge that is new to the site comes from an outdated Patient, or if it files events under a patient whom a later version has merged.
- **Cost.** Such an export is refused whole.
- **Test.** `FhirRefreshTest.anOutdatedPatientMergesNobody`, `RefreshModelTest`.
