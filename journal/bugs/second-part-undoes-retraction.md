# A retracted row returned in an extract's second part

- **Found by** a model testing loads.
- **How it showed.** A renumbered extract came as `--replace` and then `--add`. A retracted row of the second part was live.
- **Cause.** The first part marked the row as gone, which ended all checks.
- **Fix.** A row that has left is watched for by patient, code and date. That alone stopped only the second part, when half of the table was already gone, and would miss a changed date. So a renumbered table that lacks the row's patient altogether stops too. Retracting an identical row unasked was ruled out: it may be the sound twin of a retracted duplicate. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** One more tag on its `Original`, and one stop if such a patient really leaves a renumbered table.
- **Test.** `CorrectionsHoldTest.aRowThatHasLeftIsWatchedForOnItsDateUntilItHasStoppedALoad`.
