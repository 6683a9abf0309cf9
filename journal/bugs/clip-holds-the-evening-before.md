# A span that is clipped to a first date holds another zone's evening before

- **Found by** a model with a brute force of its own, written from the contract.
- **How it showed.** A stay starts on 2 March at 00:00+01:00. With `CLIPPED FROM "2020-03-02"` it holds an event of 1 March at 21:00-05:00. A stay that began earlier does not. The reference agrees with the engine.
- **Cause.** The clip cuts nothing there, so the start goes by its instant.
- **Fix.** The starts are stretched too, as [the ends are](clip-holds-the-next-date.md).
- **The same mistake elsewhere.** The ends were stretched all the way to their last date. In an OR, one branch's old stay then vouched for another branch's evening. Both edges now move by two days at most, which is more than any two clocks differ by. Two branches could still do that, so [a test of the dates has replaced the stretching](clip-forgotten.md).
- **Cost.** Such a guard is worked out twice, if it has a first date and no `BY DAY`; not measured.
- **Test.** `LocalDatesTest.aClipHoldsNoEveningBeforeItsFirstDateInAnotherZone` and `noFormSeesTheDateBeforeAClipAndAllSeeItsFirstMorning`. One model changed both the engine and the reference.
