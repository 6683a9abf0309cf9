# With attrition, a patient who failed one row was counted in all

- **Found by** `StudyFormsTest`, run on 40,000 seeds. One failed, in the test with a missing site, though no fault is needed.
- **How it showed.** `FIRST (("C" AND ITS END EVER AFTER IT) OR "B") AND DURING "S" AND ITS END NO LATER THAN 9 DAYS AFTER IT` had a false member with attrition, and none without. One site is enough, and on a cluster of release 0.2.0 it counted 600 for 300.
- **Cause.** A site stops reading a patient once they have failed a row. The next row may read the same codes anew, here with their ends. It then had the patient's C from before and none of their B, so C was the first. A match of any row counted for all rows up to it.
- **Fix.** A row counts only for those who met the one before, and only they give a witness. The merge reads every patient whole, so it never had this.
- **Cost.** None.
- **Why the random tests missed it.** Most rows are built on the one before, and so hold nobody whom that lacks. It takes a row that is not, and a code that was read for another purpose. `StrayEventsGenerator` now makes such queries.
- **Tests.** `LocalDatesTest.whoFailsOneStageOfAttritionIsNotTriedOnTheNextWithHalfTheirEvents` and `StrayEventsTest.everyRowOfAttritionIsExact`.
