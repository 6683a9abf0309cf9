# The page saved two cohorts under one name

- **Found by** a model using the page as a researcher.
- **How it showed.** The new members and the whole cohort of one snapshot were exported to the same file name.
- **Cause.** The name's digest left out `newSince`, though that of reports had it.
- **Fix.** It has it now, at no cost.
- **Test.** `WorkbenchEarlierResultsTest.theNewMembersAndTheWholeCohortAreSavedUnderTwoNames`.
