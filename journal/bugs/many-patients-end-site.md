# A load of many patients ended a replica

**Found by** a model testing limits and crashes.

**How it showed.** 4 million pseudonyms of 64 characters, with one event each, ended a replica of 512 MB. The load was never refused.

**Cause.** `MemoryLimit` counted events against the machine, and nothing counted patients against the heap.

**Fix.** Patients may take a third of the heap. A load's new patients are counted while it is read (`PatientRoom`), and it gets 413 before any is numbered: an erased name keeps its number, so a refusal half-way would have used up room for good.
`Numbering` checks again, for loads that run together. Past the share, a write with a new patient gets 503, and `status` warns before that. A load's chunk is bounded in its names' bytes too.

**Cost.** A site whose patients take more than a third of the heap needs a larger one before it takes new patients. Each change of patient in a load costs one more look-up; not measured.

**Test.** `FullMemoryTest.patientsWhoWouldNotFitInTheHeapAreRefusedBeforeAnyIsNumbered`.
