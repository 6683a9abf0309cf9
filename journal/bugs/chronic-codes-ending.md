# A count of codes with `ENDING` ran out of time on 200,000 spans

**Found by** a model testing the fixes to dates and text.

**How it showed.** `AT LEAST 5 CODES OF … ENDING …` over four codes was refused after 9 s.

**Cause.** A count that was never reached visited every leaf on the edge of its box, for each step.

**Fix.** `RowTree` passes over a node whose keys are all counted.

**Cost.** A node that a box cuts now lists its keys too, up to the number wanted. Not measured.

**Test.** `RowTreeTest`.
