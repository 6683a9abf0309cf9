# The page passes on advice that is meant for programs

- **Found by** a model using the page as a researcher.
- **How it showed.** A mistyped list of sites gets an example in JSON. Others name `timeoutMs` or a header.
- **Cause.** The page shows the gateway's message as it is.
- **State.** Open. Worse bugs came first, and no fix has been tried.
- **Test.** `WorkbenchEarlierResultsTest.aMistypedListOfSitesGetsAdviceThatFitsThePage`. It is marked as expected to fail.
