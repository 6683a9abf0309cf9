# Under AS OF, attrition and the export emptied a cohort

- **Found by** a model testing the core of a query.
- **How it showed.** With `AS OF` before the clip of a first step, the count was 1, but 0 with attrition, and the export was empty.
- **Cause.** `AS OF` clipped every row of attrition that has periods. Where those are only a step of the cohort, the later rows no longer lay inside the first, which the planner and the merge assume.
- **Fix.** Only rows that share the cohort's own periods are clipped.
- **Cost.** None.
- **Test.** `RewritesTest.asOfClipsOnlyTheCohortsOwnPeriods`, for every output, with and without attrition.
