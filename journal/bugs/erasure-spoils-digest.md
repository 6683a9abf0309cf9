# An erasure made a sound replica differ

**Found by** a model testing storage.

**How it showed.** A replica was outvoted and rebuilt when a patient was erased while the replicas compared their contents.

**Cause.** The digest hashed the name or its blank, by when each replica reached the row.

**Fix.** [That of the export](export-gives-erased-event-to-another.md): a digest that meets a blanked name fails, and is not shared.

**Cost.** That round of the daily comparison lacks the replica.

**Test.** `PurgeTest.aReaderFromBeforeAnErasureGivesNoEventUnderTheBlankedName`.
