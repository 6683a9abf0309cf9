# Curly quotes made two codes one

- **Found by** a model testing the workbench in a browser.
- **How it showed.** `"A” THEN “B"` ran as one code, and the warning did not say why it matched nothing.
- **Cause.** Its outer quotes are straight, so it is a valid code.
- **Fix.** A code or tag that matches nothing and has a curly quote gets a note that names the cause. Refusing it would break queries for codes that are stored so.
- **Cost.** None.
- **Test.** `WorkbenchMisleadingTest.curlyQuotesThatMakeOneCodeAreNamed`.
