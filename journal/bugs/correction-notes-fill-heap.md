# Notes of corrections filled a replica's heap uncounted

**Found by** a model that read the journal. It was not shown on a real cluster.

**How it showed.** By reading: each part of a correction leaves two notes on the heap for good, about 1 KB by adding up their fields, and nothing stopped them.

**Cause.** The limit of 1,000 parts went when notes became permanent, and no other took its place.

**Fix.** Notes may take a sixth of the heap. `status` warns at three quarters of that, and past it a new part gets 503. Repeats, withdrawals and plain writes go on.

**Not mended.** Notes are not paged to disk, so a site with millions of parts needs a heap of many GB. The ledger's copy of them is not counted.

**Cost.** A replica of 512 MB takes about 80,000 parts before it needs a larger heap.

**Test.** `FullMemoryTest.newCorrectionsAreRefusedOnceTheirNotesFillTheirShare`.
