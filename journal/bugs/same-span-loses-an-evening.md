# SAME SPAN loses the evening of a part that is not clipped

- **Found by** a model testing the fixes to spans.
- **How it showed.** A stay is dated 1 to 6 March. A visit starts on the 2nd at 21:00-05:00 and ends the next morning, with a test at 22:00. A diagnosis is dated to the 3rd. `"dx" AND "lab" IN THE SAME SPAN OF (("stay" CLIPPED FROM "2020-03-03") OR "visit")` misses the patient, though the two spans overlap and so are one. With `BY DAY`, or with the two events swapped, it finds them. So did `e6d26ffb`. The reference agrees with the engine.
- **Cause.** `ClipLowering.limits`, like the reference's `Clips.reach`, lifts a clip's date only if a wider part starts by the step. A date alone is 00:00 UTC, which is before the visit. It came with [the limit on a step's own span](clip-forgotten.md).
- **Fix.** Both ask whether the wider part lies anywhere in the step's span. For a last date, it must also end after the span's start by local clock, or a span on the evening before would count.
- **Cost.** Both edges of the step's span are looked up; not measured.
- **Test.** `LocalDatesTest.aDateAloneSharesASpanWithTheEveningOfAnUnclippedPart`. One model changed both the engine and the reference. The side of last dates has no worked case.
