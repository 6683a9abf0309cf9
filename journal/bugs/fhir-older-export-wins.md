# An older FHIR export won where versions are no numbers

- **Found by** a model testing the clients and loaders.
- **How it showed.** January's export, loaded after March's, replaced its values, though both had `lastUpdated`.
- **Cause.** The site was told only the `versionId`.
- **Fix.** Such a copy has the tag `updated`. The source also remembers its newest manifest, and stops an older export that changes what nothing else orders.
- **Cost.** As for [long versions](fhir-long-version.md). The first load after 0.2.0 stores these events anew.
- **Test.** `FhirRefreshTest.longVersionsAndTimesOrderCopies` and `anOlderManifestStopsWhatNoVersionOrders`.
- **What the model found.** After `--instead-of`, an older export brought a deleted resource back. That load, and the first after an `unload`, now count as whole (`anOlderExportBringsNothingBackUnderANewName`).
- **What a tester and the leads showed.** An older export also revived or reverted resources after a `--replace` of one type or with no manifest, which reset the source's one pair of times; after a whole export that had no `--replace`; and from a folder that it shared with a newer one. The times are now kept for each type, any whole export counts, and a folder is as old as its oldest manifest unless it has the stored one too (`ExportHistory`; `anOlderExportBringsBackNothingThatAWholeOneLacked` and the two after it).
