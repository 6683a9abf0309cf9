# A clipped period is never certain while a site is missing

**Open.** The bounds are true, and no complete answer is wrong.

- **Found by** a model that mended [the same for eras](era-never-certain.md), by reading.
- **How it shows.** Under `BY DAY; "S" LASTING UNTIL IT CLIPPED TO "2020-12-31"`, a member whom the missing site knows is undetermined, though no event could undo the match.
- **Cause.** A clip is made of joined periods, which count as changing both ways. Without `BY DAY` they do: a date alone can become the start of a period, and move it past the last date.
- **Not tried.** Under `BY DAY`, clipping united spans in place of joined ones should be monotone wherever only membership or `DURING` is asked. The like change for eras gave [two](exit-at-another-site-ignored.md) [wrong](next-exit-at-another-site-ignored.md) cohorts, and there was no time to have this one tested.
- **Test.** `CertainMembersTest.aClippedPeriodThatNothingCanUndoIsCertain`, marked as a known bug.
