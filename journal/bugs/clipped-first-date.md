# `CLIPPED` still goes by UTC in two places (open)

**Found by** a model testing the fixes to dates and text.

**How it showed.** What is `DURING` a clipped span meets its first date at 00:00 UTC. After an exit of hours, a period reaches a date by its UTC time.

**Cause.** A clipped start is a date alone, and only an end that is a date alone is compared by local clock. In the second case the event's offset from UTC is not stored.

**Fix.** None was tried. The first needs a kind of start that is compared by local clock, in the sweeps, the summaries and the reference. The second needs the offset.

**Cost.** None.

**Test.** `LocalDatesTest.whatIsDuringAClippedSpanGoesByItsLocalDateOnTheFirstDate` and `aClipAfterAnExitOfHoursGoesByLocalDates`, both expected to fail.
