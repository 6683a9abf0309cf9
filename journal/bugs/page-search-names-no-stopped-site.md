# Code search did not name a stopped site

- **Found by** a model testing the workbench in a browser.
- **How it showed.** `/v1/codes` gave no `missingSites` for a stopped site that had not changed, where the manual promised its name.
- **Cause.** A gateway asks only sites whose version has moved. Its totals were those of the snapshot, so the answer was whole.
- **Fix.** The manual was wrong, and now says when a site is asked.
- **Cost.** None.
- **Test.** `WorkbenchOutageTest.aSearchThatCannotCountASiteSaysSo` has the site that did change.
