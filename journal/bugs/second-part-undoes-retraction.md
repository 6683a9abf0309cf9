# A retracted row returned in an extract's second part

- **Found by** a model testing loads.
- **How it showed.** A renumbered extract came as `--replace` and then `--add`. A retracted row of the second part was live.
- **Cause.** The first part marked the row as gone, which ended all checks.
- **Fix.** A row that has left is watched for by patient, code and date. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** One more tag on its `Original`.
- **Test.** `CorrectionsHoldTest.aRowThatHasLeftIsWatchedForOnItsDateUntilItHasStoppedALoad`.
