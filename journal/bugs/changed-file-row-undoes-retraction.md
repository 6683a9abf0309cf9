# An event file's retracted row returned with another tag

- **Found by** a model testing loads.
- **How it showed.** A file with no ids was refreshed with `--source` and `--replace`. A retracted row whose status had changed was live.
- **Cause.** Its id follows from its content, but the site remembered only data sets' corrected rows.
- **Fix.** It remembers these too, and judges the load alike. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** One more stored row for each such correction.
- **Test.** `CorrectionsHoldTest.aRetractedRowOfAnEventFileStopsItsReturnWithAnotherTag`.
