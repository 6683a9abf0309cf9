# Choosing a stored code that ends in `*` made a prefix query

- **Found by** a model testing the workbench in a browser.
- **How it showed.** The list said 6 patients, and the count was 7.
- **Cause.** The language cannot name such a code alone.
- **Fix.** The list says that it is a prefix, and gives no count.
- **Cost.** None. The language keeps that limit.
- **Test.** `WorkbenchMishapsTest.aStoredCodeThatEndsInAStarIsOfferedAsThePrefixThatItIs`.
