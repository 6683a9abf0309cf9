# A visit, or the row that dated it, changed alone

- **Found by** reading the code, and then shown by its test.
- **How it showed.** Each load exited 0. A diagnosis of `2024-01` stayed on the first of the month when its visit moved into that month. A visit with no date kept that of a result which was deleted.
- **Cause.** The first left no memo, since it had taken nothing from its visit. The second's memo waited only for an earlier row.
- **Fix.** The first now awaits its visit in its month or year. The second also stops a load that leaves the visit no row of its date (`AwaitedRows`).
- **Rejected.** Stopping whenever such a visit moves, which is mostly needless.
- **Cost.** One memo for each partial date outside its visit's. A delta that removes a row which dated a visit reads the source's rows once more. Not measured.
- **Test.** `ChangedLaterTest.aVisitThatMovesIntoAMonthOrYearNeedsThatRow` and `theRowThatDatedAVisitGoesOnlyWithThatVisit`.
