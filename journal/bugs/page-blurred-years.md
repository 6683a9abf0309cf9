# The blurred chart of years did not say what it left out

- **Found by** a model testing the workbench in a browser.
- **How it showed.** A `counts` token saw one full bar, or nothing.
- **Cause.** The answer omits years with few patients, and the chart did not say so.
- **Fix.** Its title does.
- **Cost.** None.
- **Test.** `WorkbenchMishapsTest.aBlurredChartSaysThatYearsAreLeftOut`.
