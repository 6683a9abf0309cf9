# A long label cuts a curve's headline

- **Found by** a model using the page as a researcher.
- **How it showed.** The number at its end leaves the picture.
- **Cause.** The label is cut by characters, and not by width.
- **Fix.** The label is shortened by whole graphemes until the measured headline fits. No cost.
- **Test.** `WorkbenchEarlierResultsTest.aLongLabelLeavesACurvesHeadlineWhole`.
