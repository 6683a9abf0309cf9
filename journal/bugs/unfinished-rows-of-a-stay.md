# An interim bill erased a discharge, or admitted the patient twice

**Found by** a model that tried faults which users report of other systems.

**How it showed.** A row said "still a patient" on 31 January, and another ended on 10 February. The stay never ended. If the second began on 1 February there were two admissions, and January was no time in hospital.

**Cause.** `Stays` made a stay open if any of its rows was, joined only rows that overlap, and dropped an open stay's span once another followed.

**Fix.** `StayPieces` keeps a stay's unfinished rows until a finished one, which is no ward, ends after their last known date. An unfinished row takes in what begins by the next day. A stay that is followed without a discharge lasts to its last known date.

**What else was weighed.** Letting the latest end win would discharge a patient whose last ward began at that end, or who only left intensive care. A general ward with no `partOf` cannot be told from a whole stay.

**Cost.** Such stays get other events.

**Test.** `StaysTest.anUnfinishedRowCountsUntilAnotherTellsOfTheWholeStaysEnd`, of whose 15 inputs 11 failed before.
