# After Sign out, Back showed the last person's query

- **Found by** a model testing the workbench in a browser.
- **How it showed.** Back brought up an earlier link with its comments, and ran it under the next token.
- **Cause.** Signing out cleared only the newest entry of the tab's history.
- **Fix.** Each entry is marked with the tab's count of sign-outs, and one with an older count is cleared when it is reached. A page that the browser kept in memory is loaded anew.
- **Cost.** The author cannot use Back for those links either.
- **Test.** `WorkbenchMishapsTest.backAfterSigningOutShowsNothingOfTheLastPerson`.
