# Attrition of more than 255 rows lost its members

- **Found by** a model testing the planner, from the code alone.
- **How it showed.** Named guards under 55 levels of `ALL WITHIN` and `CLIPPED` give over 256 rows. A patient known to one site was then counted in only the first few, and so not in the cohort.
- **Cause.** A site counts the stages that a patient meets in a byte.
- **Fix.** So many stages are planned each by itself, and not as the goals of one unit.
- **Cost.** Such a query sends more summaries.
- **Test.** `NestingTest.attritionMayHaveMoreRowsThanAByteCounts`. It passed at first, because its patient was at two sites and the merge decided.
