# An exported period of some hours could end on the wrong date

- **Found by** a model testing the exactness of the query path.
- **How it showed.** `LASTING UNTIL 36 HOURS AFTER IT` from 10:00 at -05:00 had the `end_date` of a day later. `end_time` was right.
- **Cause.** An event kept its local date, but not its offset.
- **Fix.** A time of day and a timed end keep their offset in minutes, by every way in (`Offsets`). Like the local date it is no content, so no id changes and a retry is no conflict. A time with none has the fewest whole hours that reach its local date. That is the rule by which exports already wrote such times, so a copy answers as its original does.
- **Cost.** Segments go to version 3 and the event stream to 4; a reader that names no version still gets 2. Away from UTC, an event takes 2 to 4 bytes more in a stream, a series a form for each offset, and a dated row of a summary about 2 bytes more for each edge. Speed not measured. Events that a release stored stay a guess until they are loaded again with `--replace`. An exit does not follow a change of summer time, since the zone is not stored.
- **Test.** `LocalDatesTest.anEndSomeHoursAfterAnEntryHasTheDateOfItsZone`, `EventDetailsTest.keepsTheOffsetOfATimeAndAnEnd`, the case `offsets-from-utc`, and offsets in `StoreModelTest` and `StudyFormsTest`.
