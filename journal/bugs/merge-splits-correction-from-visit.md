# A merge left a corrected result in a deleted visit

- **Found by** a model testing loads.
- **How it showed.** A merge also moved a result to the survivor's Encounter. If its value was corrected, it kept the deleted one, and dropped out of `IN THE SAME VISIT`.
- **Cause.** A correction followed its row only to another patient.
- **Fix.** Its visit follows too, unless the correction chose it. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** None seen.
- **Test.** `CorrectionsHoldTest.aCorrectedValueFollowsItsRowToAnotherVisitAndOutranksEveryValue`.
