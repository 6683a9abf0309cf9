# An unload handed an event to a source that never had it

**Found by** a model following up leads.

**How it showed.** Two sources had an event, and its patient was erased. One used the id for another patient, and was unloaded. The event stayed, for the other source.

**Cause.** A holder's row names an id and no patient, so the purge left it.

**Fix.** A purge of format 6 also takes every holder's row whose id has no row left, those of earlier erasures too.

**Cost.** A look-up for each holder's row, while writes wait. It was not timed.

**Test.** `ErasedPatientsTest.aHoldGoesWithItsErasedEvent`, and the case `erased-stay-out`.
