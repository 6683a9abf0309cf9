# An error stayed beside a later good count

- **Found by** a model testing the workbench in a browser.
- **How it showed.** An error about mixed units outlasted a good answer to the same text.
- **Cause.** It was forgotten, and not redrawn.
- **Fix.** It is cleared.
- **Cost.** None.
- **Test.** `WorkbenchMishapsTest.anErrorOfARunGoesWithAGoodAnswer`.
