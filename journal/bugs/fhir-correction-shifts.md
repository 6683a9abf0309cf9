# A correction landed on another event of its resource

- **Found by** a model testing the clients and loaders.
- **How it showed.** After a birth date was corrected by id, the patient's later death was left out, and the wrong birth was back.
- **Cause.** An id is the event's place in its resource, and a death comes before the birth.
- **Fix.** The ids stay. `CorrectedResource` matches corrections to events by the [stored digests](changed-row-beside-correction.md), and an event whose place is taken gets `~` after its id. For what 0.2.0 corrected, it goes by the correction's code and by the resource's other rows, and stops if those cannot tell.
- **Cost.** The events of corrected resources are held in memory until the load has been read.
- **Test.** `FhirRefreshTest.aCorrectionStaysWithItsEventWhenTheResourceGainsOthers`, `RefreshModelTest`.
- **What review found.** A retraction of 0.2.0 went by its place wherever no stored row had moved, also if none came after it (`aRetractionThatSaysNothingOfItsEventStopsAResourceThatHasGainedOne`).
- **What 0.2.0 left.** A corrected event that it had stored again in another place was taken for another event, and stayed (`anEventThatWasStoredAgainBesideItsCorrectionGoes`).
- **After `unload`.** That erases what a retracted event was, so a resource of several happenings now stops until `--yes` (`afterAnUnloadARetractionIsNotMatchedByItsPlaceAlone`).
