# A period that has passed a guard or FIRST can hold less than before

- **Found by** a model mending [periods that are joined again](rejoined-period-holds-less.md).
- **How it shows.** With that bug's stays, `DURING ((FIRST era) LASTING UNTIL ITS END)` misses an event that `DURING era` finds. It takes a period whose parts end within hours of each other, one on a date alone and one at a time, and an event in another zone. `BY DAY` avoids it.
- **Cause.** As a step, a period has one end.
- **State.** Open. The fix for joining adds all the inner parts. Here only those of the periods that were kept may be added, and nothing ties a part to its period. There was no time to try that.
- **Test.** `LocalDatesTest.aPeriodThatIsPickedHoldsAllThatItDid`, marked.
