# A period that exits on a date alone lost that day

- **Found by** a model testing offsets and dates alone against a brute force of its own.
- **How it showed.** `"BLEED" AND DURING ("RX" LASTING UNTIL 30 DAYS AFTER IT)` missed a bleed at 10:00 on day 30. `ITS END` found it, and exported the same period.
- **Cause.** An exit kept the kind of the edge that it came from. From a start that is 00:00 UTC, and only stored and clipped ends held their day.
- **Fix.** Every exit passes through one operator, `Op.AsExit`, before the earliest is chosen. It makes a date alone an end. See [the rules for edges](../comparing-edges.md).
- **What else was weighed.** Doing so where the period is built would have been too late: the date would win over a timed event on that day.
- **Cost.** A new operator. A period from a time to a date alone is up to a day longer.
- **Test.** `LocalDatesTest.anExitOnADateAloneHoldsThatWholeDay`.
