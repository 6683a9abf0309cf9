# An export of 0.2.0 conflicted with the reloaded data set

- **Found by** a model testing the fixes to loading again.
- **How it showed.** After OMOP was loaded again on this release, loading an export that 0.2.0 made was refused as a conflict. Nothing was saved or lost.
- **Cause.** The reload adds tags that do not enter an event's id, and two copies of one revision must agree in their tags.
- **Fix.** Two copies of revision 1 also agree if one has `has_ids` and the other has just its tags less `NewerTags` (`Details.agreeWith`). The store and the comparison of loads both ask that. Passing over those keys everywhere would have hidden a conflict in a hospital's own `source_id`.
- **Again.** Keeping [a tag's further values](fhir-second-conclusion.md) did the same to FHIR, as a model testing that fix found. They now count as newer tags too (`DerivedTagsTest`).
- **And again.** That took any event with a tag `table` for FHIR's, so a hospital's own write with a further value was acknowledged and not saved, as a model testing the clients found. Only FHIR's types count now (`aHospitalsOwnEventIsNot`).
- **Cost.** None known. A row that this release reads otherwise under the same id still conflicts with its old copy.
- **Test.** The case `atlas-corrected-code`, and `WritePathTest.anOmopRowAsTheLastReleaseExportedItIsTheSameEvent`.
