# CLIPPED cut at UTC midnight

- **Found by** a model trying faults that users have reported of other systems.
- **How it showed.** An entry at 20:30 on 31 December in Chicago passed `UNTIL "2023-01-01"`, but `CLIPPED TO "2022-12-31"` dropped it.
- **Cause.** The analyzer turned a date into a range of UTC instants.
- **Fix.** A period keeps its limits of dates apart from those of times, and `Clipping` compares them with local dates.
- **Cost.** See [ITS END](its-end-a-day-late.md).
- **Test.** `LocalDatesTest.aClipToDatesGoesByLocalDates`.
