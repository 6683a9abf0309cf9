# Hidden months read as no data

- **Found by** a model using the page as a researcher.
- **How it showed.** For a `counts` token, coverage showed about 280 patients and the months "none".
- **Cause.** The answer leaves out hidden and absent months alike, and the page had one word for both.
- **Fix.** A blurred answer says "not shown", also where there are none, so that the two still look alike. No cost.
- **Test.** `WorkbenchEarlierResultsTest.monthsThatATokenMayNotSeeAreNotCalledNone`.
