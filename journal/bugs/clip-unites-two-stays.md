# A clip united two stays of one morning

- **Found by** a model mending [the repeated periods](clipped-periods-overlap.md).
- **How it showed.** A stay ends on 1 January at 08:00+11:00, and the next begins at 09:00. Clipped from that date, they held an event at 08:30.
- **Cause.** The first stay's start became 00:00 UTC, which sorts after the second's. It then seemed to start inside the second.
- **Fix.** For joining, such a span takes its place by its end.
- **Cost.** A batch that has one is sorted again.
- **Test.** `LocalDatesTest.aClipDoesNotUniteTwoStaysOfOneMorning`.
