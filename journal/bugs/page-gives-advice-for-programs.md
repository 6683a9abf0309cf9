# The page passes on advice that is meant for programs

- **Found by** a model using the page as a researcher.
- **How it showed.** A mistyped list of sites gets an example in JSON. Others name `timeoutMs` or a header.
- **Cause.** The page shows the gateway's message as it is.
- **Fix.** The message on sites has no JSON in it now. The page rewords the other two in `Refusal`, since programs need the field's and the header's names. That goes by their text, so a reworded message would pass through again, and only the first has a test. No cost.
- **Test.** `WorkbenchEarlierResultsTest.aMistypedListOfSitesGetsAdviceThatFitsThePage`.
