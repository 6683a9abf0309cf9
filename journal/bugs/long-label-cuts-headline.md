# A long label cuts a curve's headline

- **Found by** a model using the page as a researcher.
- **How it showed.** The number at its end leaves the picture.
- **Cause.** The label is cut by characters, and not by width.
- **State.** Open. Worse bugs came first, and no fix has been tried.
- **Test.** `WorkbenchEarlierResultsTest.aLongLabelLeavesACurvesHeadlineWhole`. It is marked as expected to fail.
