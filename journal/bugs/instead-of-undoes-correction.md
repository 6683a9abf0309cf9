# A new name for a source undid its corrections

- **Found by** a model testing the clients and loaders.
- **How it showed.** After `--source warehouse --instead-of omop` with the same extract, a retracted result was back and a corrected one was doubled.
- **Cause.** Stored ids are salted with the source's name, and a load looked for corrections only under its own.
- **Fix.** `SourceLineage` gives every name to look under. A table's id is a hash of its content, so all of the site's names count. A resource's id may be another server's too, so only the names count that the source has succeeded, which the log now keeps. A load that gives events new ids is sent again if one of them is corrected while it runs.
- **Cost.** A site with corrections scans them once for each load of a data set, and mixes each id once for each name. Not measured.
- **Test.** `CorrectedRowsTest.underAnotherName`, `FhirRefreshTest.anotherServersCorrectionDoesNotCount`, `RefreshModelTest`.
- **What review found.** A FHIR source that took the place of another server's took its corrections too. One that is of another patient and other content no longer counts (`norDoesThatOfAServerWhosePlaceIsTaken`). A new FHIR source was also taken to follow any unloaded one, and lost events to that one's retractions. Now only its corrections of the same patient count, and a retraction makes the first load ask (`theUserSaysWhetherAnUnloadedExportWasTheSameServers`). The same mends what 0.2.0's `--instead-of` undid. Corrections that 0.2.0 stored under the name that goes are kept, whether or not the load has their table (`whenStoredUnderTheNameOfADataSetThatGoes`).
- **What a tester found then.** Only a new name's very first load asked, so one of Patients alone used the question up. Each resource that the source lacks now asks.
- **What a lead showed.** The same export under a second name, loaded before the first was unloaded, had the retracted events again. A resource that has another source's corrected event, with its patient, code, date and value, now stops the load and names `--instead-of` (`aSecondNameForOneServerMustTakeTheFirstsPlace`).
