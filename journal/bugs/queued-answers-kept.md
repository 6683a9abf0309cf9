# A gateway kept the answer of every query that had queued

**Found by** a model reviewing the code.

**How it showed.** A gateway of 256 MB ran out of heap after 112 answers of 2 MB, with a `timeoutMs` of an hour.

**Cause.** The queue's timers cannot be cancelled, and each held its entry, and through it the answer and the plan.

**Fix.** A timer holds only a ticket, by which it finds its entry if that still waits.

**Cost.** A timer of some tens of bytes stays until it is due.

**Test.** `AdmissionTest.theAnswerOfAQueryThatQueuedIsNotKeptUntilItsTimersAreDue`.
