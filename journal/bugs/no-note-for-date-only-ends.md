# A date alone as an end never brought the note

- **Found by** a model running studies from start to finish.
- **How it showed.** A span with a timed start and a date alone as its end was compared with timed events, and no note advised `BY DAY`.
- **Cause.** The probes looked only at starts.
- **Fix.** Two more traits test ends, and are asked where the query reads ends. `DURING` itself is now right there: see [ITS END](its-end-a-day-late.md).
- **Cost.** Two more probes.
- **Test.** `DataChecksTest.notesAdviseByDayWhereOnlyAnEndIsOfTheOtherKind`.
