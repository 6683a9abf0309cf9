# A breakdown used a birth that `AS OF` hides

- **Found by** a model that traced the differences from an independent brute force on dates.
- **How it showed.** An inner clip put the index after the date of `AS OF`. A patient born in between had the age 0 in the breakdown, and none in a guard.
- **Cause.** Hidden births are sent so that a vague one can yield. The breakdown relied on every index lying before them.
- **Fix.** It takes such a birth for unknown. No cost.
- **Test.** `LocalDatesTest.aBirthThatAsOfHidesGivesNoAgeToALaterIndex`.
