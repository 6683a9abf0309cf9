# A clipped period was never certain while a site was missing

- **Found by** a model that mended [the same for eras](era-never-certain.md), by reading.
- **How it showed.** Under `BY DAY; "S" LASTING UNTIL IT CLIPPED TO "2020-12-31"`, a member whom the missing site knows was undetermined, though no event could undo the match. The bounds were true.
- **Cause.** A clip was made of joined periods, which count as changing both ways.
- **Fix.** Under `BY DAY`, where only membership or what the periods hold is asked, the united spans are clipped in their place (`StepLowering.spans`, `Lowering.members`).
- **Why that is sound.** By day all times have one order. Each united span runs from its period's start to its own end, so together they hold just what the period does, before and after the cut. A further entry or a later end only adds to that, and the cut is fixed. Exits keep their own polarity.
- **Not changed.** Without `BY DAY` a date alone can become a period's start, and move it past the last date. As a step, or under a guard, a period's start is read, and a further entry can move that. Neither is monotone.
- **Cost.** A row for each entry in place of one for each period, and with an index, one more unit. Speed not measured.
- **Test.** `CertainMembersTest.aClippedPeriodThatNothingCanUndoIsCertain`. `StrayEventsTest` now has a third more cases, all by day and mostly clipped, and passed with 31,000 seeds.
