# A merge left a corrected birth behind

- **Found by** a model testing loads.
- **How it showed.** A duplicate's date of birth was corrected, and the record was merged away. One woman counted as two.
- **Cause.** A birth and a sex do not follow a merge, and nothing said so.
- **Fix.** The load stops. Moving them would give the survivor two births, and retracting them would lose them if the merge is undone. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** That stop.
- **Test.** `CorrectionsHoldTest.aMergeStopsAtTheCorrectedBirthThatItWouldLeaveBehind`.
