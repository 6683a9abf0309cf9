# Choosing a code deleted query text

- **Found by** a model testing the workbench in a browser.
- **How it showed.** With a closing quote missing, all up to the next code went.
- **Cause.** That code's opening quote was taken for the closing one.
- **Fix.** On a line that lacks a quote, only the text up to the cursor is replaced.
- **Cost.** None.
- **Test.** `WorkbenchMishapsTest.choosingACodeWhoseQuoteIsMissingDeletesNothing`.
