# Units were judged branch by branch after FIRST or LAST

- **Found by** a model testing the core of a query.
- **How it showed.** `(LAST ((a AND AGE >= 18) OR (b AND AGE >= 18))) >= 7` compared mg/dL and mmol/L with no refusal. With `"mmol/L"` it was refused.
- **Cause.** The analyzer copies the comparison onto each branch, and `DataChecks` judged each copy alone.
- **Fix.** `Origins` remembers which filters are copies of one that was written. They get one probe of units, so the refusals and notes are those of the text. The note on mixed units under `AS WRITTEN` had the same mistake. Tags were already judged by step.
- **Cost.** Such queries are now refused until they name a unit.
- **Test.** `RewritesTest.theUnitsOfAllBranchesUnderOneComparisonAreJudgedTogether`.
