# A named guard lost its row of attrition

- **Found by** a model testing the planner.
- **How it showed.** `DEFINE study = (… CALLED "x") AND NOT "cancer"; study`, and `(FIRST (… CALLED "x")) SINCE …`, gave a table of one row.
- **Cause.** `Attrition` kept the rows of patterns but not of cohorts, and a filter on a `FIRST` made a new pattern without them.
- **Fix.** Rows are kept for cohorts too. Such a filter hands them on, and adds its own.
- **Cost.** None known.
- **Test.** `ParsedQueryTest.aNamedGuardKeepsItsRowUnderANameOrAFilter`.
