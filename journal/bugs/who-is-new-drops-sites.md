# "Who is new since?" dropped the chosen sites

- **Found by** a model using the page as a researcher.
- **How it showed.** The button emptied the field for sites, and counted all of them.
- **Cause.** It asked with the sites of the earlier result.
- **Fix.** It and "Run on the newest" take the sites from the field, as Run does. Run still asks for the whole cohort, since no control shows `newSince`. No cost.
- **Test.** `WorkbenchEarlierResultsTest.whoIsNewGoesByTheChosenSites`.
