# Another patient's contained resource outlived its container

- **Found by** a model testing file formats and transport.
- **How it showed.** A newborn's result stayed when the mother's report was deleted, entered in error or lost it.
- **Cause.** It is stored as a resource of its own, which nothing overtook.
- **Fix.** Its events have the tag `container`, and `ContainedRows` overtakes them with it.
- **Cost.** Those that 0.2.0 stored lack the tag until they are loaded again.
- **Test.** `FhirRefreshTest.aContainedResultOfAnotherPatientGoesWithItsContainer`.
