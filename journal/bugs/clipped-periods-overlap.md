# Clipped periods can overlap east of UTC

- **Found by** a model testing periods, with the rule that one patient's exported periods never overlap.
- **How it showed.** A stay ends on 1 January at 08:00+11:00, and another is dated that day. Clipped from 1 January, they are exported as two equal rows. The members are right.
- **Cause.** A clipped start is its date's 00:00 UTC, which here lies after the stay's real end. Periods are joined only before they are clipped.
- **Fix.** They are joined again after the clip. That had been rejected, as it would unite two timed stays that never met. [`DURING` already did so](clip-unites-two-stays.md), and one fix serves both.
- **Cost.** One more operator for each clip without `BY DAY`.
- **Test.** `LocalDatesTest.aClipGivesNoPeriodTwice`.
