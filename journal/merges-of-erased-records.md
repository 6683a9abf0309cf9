# Merges of erased FHIR records

[A review](reviewing-the-fourth-release.md#erased-patients-in-fhir-deltas) found three faults. They had two causes.

**One record had two names.** Kept rows had a [stand-in](testing-withdrawals.md#a-stand-in-for-the-pseudonym) for an erased id, and a delta had the id itself. Now an export's resources get the stand-ins as they are read, and an erased Patient keeps its links and its identifiers' hashes. So a delta that names the patient by identifier, or dates by age, no longer stops.

**A merge could carry resources past an erasure.** A is merged into B, B is erased, and a later export merges B into C.

| Option | Outcome |
| --- | --- |
| Follow every merge, and drop only what ends at an erased id | Built first. It is consistent, but a whole export then shows all of the erased history under C. |
| Follow only the merges that came before the erasure | Not built. A first load cannot know the order, so it would differ from the deltas. |
| Stop at the first erased record | Chosen. The order does not matter. |

It has a price. Erasing an id that was already merged away now takes that record's resources from its successor, at the source's next load, which sends all rows. So do resources that name an identifier of both records, since a merge often copies identifiers.
A server that rewrites B's resources to name C still brings them back, and nothing kept can tell. So the load says that an erased record has a successor who should perhaps be withdrawn too.

Release 0.5 [stops at such merges](withdrawing-merged-records.md), and gives a shared identifier to the survivor.

OMOP, MEDS and Synthea have no merges, and their rows name a patient in one way only.

## What the model tests found

`MergeModelTest` compares loads with a reference of two maps. `ErasureModelTest` compares deltas of tangled resources with a first load.

- One seed of 400 lost an event. A record was merged into an erased one, lost its birth with the purge, and was parted again. Its next resource with an age was skipped with no stop. That load now stops and asks for the Patient.
- In one seed of 150, a second purge dropped the mark of a replaced resource under an identifier that another patient shared. Such marks hold an id and a version, and now stay.

After these mends, 300 and 100 new seeds passed. If merges are followed past an erased record, three of `MergeModelTest`'s nine usual seeds fail.
