# An exported period of some hours can end on the wrong date (open)

- **Found by** a model testing the exactness of the query path.
- **How it showed.** `LASTING UNTIL 36 HOURS AFTER IT` from 10:00 at -05:00 has the `end_date` of a day later. `end_time` is right.
- **Cause.** An event keeps its local date, but not its offset.
- **Fix.** Not fixed. An end now carries a local time, which is exact for whole days and otherwise a guess, so only the stored offset is lacking: `Datings.ofTimed` would take it. It needs a new version of the segments, the log's entries and the load protocol.
- **Cost.** None yet.
- **Test.** `LocalDatesTest.anEndSomeHoursAfterAnEntryHasTheDateOfItsZone`, which is expected to fail.
