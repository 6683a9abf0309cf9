# "Matches no patient" belonged to the previous query

- **Found by** a model testing the workbench in a browser.
- **How it showed.** The warning stayed after `UNDER` was put before the code.
- **Cause.** What an answer said was kept by code alone.
- **Fix.** It is kept only for the text that was answered.
- **Cost.** None.
- **Test.** `WorkbenchMishapsTest.anUnmatchedCodeIsNotHeldAgainstTheNextQuery`.
