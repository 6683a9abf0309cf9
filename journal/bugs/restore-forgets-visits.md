# A restore from before an unload dropped `--visits`

- **Found by** a model testing the operator's tools.
- **How it showed.** After the next whole extract, nobody was admitted.
- **Cause.** The folder did not know the restored site's load, so it began anew and dropped its kinds unasked.
- **Fix.** Such a site counts as restored if its generation has gone back, and the load stops until the kinds are given again.
- **Cost.** One stop.
- **Test.** `LoadAfterLossTest.aWholeExtractStopsWhereItWouldGiveOtherIdsOrLoseItsVisits`.
