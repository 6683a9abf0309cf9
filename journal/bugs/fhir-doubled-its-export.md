# A FHIR load doubled the events that a file of its export had brought

**Found by** a model testing the clients and connectors of 0.6.0.

**How it showed.** A site loaded an export of a FHIR source as an event file, and then the FHIR data itself. It had every event twice, as `ID` and `ID~`. A retraction of `ID` got 200, and the patient was still found.

**Cause.** `StoredResources` took any row of another source for an id that is used up, and so gave the event a displaced one.

**Fix.** An event takes the id of another source's row in its resource if their content is the same. The load then becomes that row's second holder, as a table's load does.

**Cost.** None.

**Left.** A site that has both copies keeps them until the file is unloaded, since a stored id never changes.

**Test.** `FilesAndDataSetsTest.aFhirExportHoldsWhatAFileOfItBroughtFirst`.
