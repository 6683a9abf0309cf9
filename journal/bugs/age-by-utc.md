# AGE went by UTC, and a newborn was aged -1

- **Found by** a model testing the exactness of the query path, and a model running studies from start to finish.
- **How it showed.** A score five minutes after a birth at 05:00 in Tokyo failed `AGE >= 0`. `AGE >= 70` had a member whom the same answer's breakdown put in 60-69.
- **Cause.** The guard compared the step's instant with 00:00 UTC of the birth's local date, while the breakdown compared local dates.
- **Fix.** Both use the step's local date. An event from the earliest exact birth on is at least 0 years old, though another zone may give it an earlier date. The reading says which birth counts.
- **Cost.** See [ITS END](its-end-a-day-late.md).
- **Test.** `LocalDatesTest.anAgeTurnsWithTheLocalDateAndIsNeverNegativeAfterBirth`.
