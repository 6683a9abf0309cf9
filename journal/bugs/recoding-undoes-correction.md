# A row under another code undid its correction

- **Found by** a model testing the clients and loaders.
- **How it showed.** A `concept` table that newly listed a concept brought a retracted row back. So did a FHIR component's new code, and a second coding.
- **Cause.** A corrected event was known by its code alone.
- **Fix.** `Original` keeps digests of the row's other codes and concept ids, and of its date and value. A table's row is recognized by any of them, and stops the load. A new coding falls with a happening that was corrected under all its codes. A value that reappears in its resource under another code stops the load.
- **Cost.** Up to 192 more characters for each correction. A component whose code and value both change is taken for another.
- **Test.** `CorrectedRowsTest.soDoesOneWhoseConceptHasAnotherCode`, `FhirRefreshTest.aRetractedResultStaysOutUnderAnotherCode`.
