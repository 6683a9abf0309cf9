# A link that was cut short ran as another cohort

- **Found by** a model testing the workbench in a browser.
- **How it showed.** A link cut before its `THEN` gave 1,844 patients in place of 113.
- **Cause.** Many beginnings of a query are queries, and the link had no end mark.
- **Fix.** A link begins with a digest of its snapshot and query. One that does not match is not run. At the end, the digest would have been cut off too, and the link taken for an older one.
- **Cost.** Links of release 0.3.0 have no digest. They still run, and the page says that it cannot check them.
- **Test.** `WorkbenchMisleadingTest.aLinkThatWasCutShortDoesNotRun`.
