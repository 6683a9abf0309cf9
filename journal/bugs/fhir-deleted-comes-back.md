# A deleted resource came back if its first event was corrected

- **Found by** a model testing file formats and transport.
- **How it showed.** An older export made the components of a withdrawn panel live again.
- **Cause.** The version was left only under the first id, where the correction outranked it.
- **Fix.** It is stored in the next free place, as [any displaced event](fhir-correction-shifts.md) is.
- **Cost.** Not measured.
- **Test.** `FhirRefreshTest.aResourceKeepsItsVersionThoughItsFirstEventWasRetracted`.
