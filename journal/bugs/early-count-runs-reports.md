# The early count ran every report

- **Found by** a model testing the clients and roles.
- **How it showed.** `countOf` computed and sent the reports and curves too.
- **Cause.** It dropped the request's options, but reports are in the text.
- **Fix.** Its asker plans `ParsedQuery.withoutReports`. The checks of the data still cover the reports, so it is refused when the whole answer is.
- **Cost.** None.
- **Test.** `RareAtEachSiteTest.anEarlyCountRunsNoReport`.
- **Also found.** Its test showed that the mend of `--wait` had made the Java client send `waitMs` with every query, which `countOf` refuses. It now sends it only for a wait.
