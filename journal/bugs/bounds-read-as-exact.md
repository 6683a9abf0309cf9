# Bounds were stored as exact values

**Found by** a model testing the clients and connectors.

**How it showed.** Three OMOP rows that said "below 5" or "at most 5" passed `>= 5`.

**Cause.** The sign was looked for only in the cell that gave the number, or in one other, and `< OR =` was known only where there was no number.

**Fix.** `Fact.orBound` gives a number the sign of any other cell, in OMOP and MEDS. Every reading of a sign knows `< OR =`.

**Cost.** None.

**Test.** `WrittenResultsTest.aSignCountsInWhicheverColumnItStands`.
