# A vocabulary drew the noise of a blurred breakdown again

**Found by** a model reviewing the code.

**How it showed.** After a vocabulary of one concept the count stayed, and 6 of 10 cells moved.

**Cause.** `Breakdown` hashed the expanded query on its own, and only `Tallies` had been mended.

**Fix.** `Tallies` makes every tally.

**Cost.** The cells of a query that a vocabulary expands get other noise than before, once.

**Test.** `SteadyNoiseTest`.
