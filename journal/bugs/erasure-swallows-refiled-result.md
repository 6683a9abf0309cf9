# A FHIR result that was refiled after an erasure reached nobody

**Found by** a model testing loads.

**How it showed.** A corrected result was erased with its patient. The server then filed it under the right patient, and no load stored it.

**Cause.** The erasure's retraction outranked the resource under any patient.

**Fix.** It does so only while the resource is of the person in the correction's `Original`, or of a record merged with theirs. Otherwise the event is stored under a new id.

**Cost.** None. A correction that release 0.2 stored has no `Original`, and still outranks.

**Test.** `ErasedCorrectionsTest`.

**Also.** Dropping the retraction would bring back a row that had been corrected *to* the erased patient, under the wrong one. The test has that case too.
