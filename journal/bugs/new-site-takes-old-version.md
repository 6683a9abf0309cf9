# A site that joined a dealt FHIR source took outdated resources

- **Found by** a model reading the code.
- **How it showed.** After a site was added, an older export was dealt with exit code 0, and results were live in both versions.
- **Cause.** Each site keeps the version of every resource that is dealt, but only from the loads that it took part in.
- **Fix.** The command tells the others that a site is new, and they stop the load if they hold anything that it lacks or has in an older version. A whole export with `--replace` passes, as does the repeat of a first load that one site missed.
- **Cost.** The first dealt FHIR load after `add-site` must be whole.
- **Test.** `FhirRefreshTest.aNewSiteNeedsAWholeExportToKnowTheVersions`.
