# `CLIPPED` still went by UTC in two places

- **Found by** a model testing the fixes to dates and text.
- **How it showed.** What was `DURING` a clipped span met its first date at 00:00 UTC. After an exit of hours, a period reached a date by its UTC time.
- **Cause.** A clipped start was a date alone, and only an end that is a date alone was compared by local clock. In the second case the event's offset was not stored.
- **Fix.** A clipped start has a kind of its own, and what a span holds, or is joined with, goes by local time against it. United spans keep both kinds of start. As a step it is still a date alone. The second case is mended by [the offset](end-date-of-hours.md).
- **Cost.** United spans with dates are sorted once more; not measured.
- **Test.** `LocalDatesTest.whatIsDuringAClippedSpanGoesByItsLocalDateOnTheFirstDate` and `aClipAfterAnExitOfHoursGoesByLocalDates`; the negative seeds of `StudyFormsTest`; the case `offsets-from-utc`.
- **What failed.** Moving the start to midnight in the span's own offset was weighed and dropped: it misses dates alone, and is an hour off across summer time.
