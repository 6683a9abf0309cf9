# Sign out lost the typed query

- **Found by** a model testing the workbench in a browser.
- **How it showed.** It was not given back if the next sign-in came through a link.
- **Cause.** The link took precedence, and the draft was then overwritten. A draft was also saved only on `beforeunload`.
- **Fix.** The link replaces the draft with an offer to bring it back. Drafts are also saved when the tab is hidden.
- **Cost.** None.
- **Test.** `WorkbenchMishapsTest.aDraftOutlastsSigningInThroughALink`.

That `bob-3` does not get `bob-2`'s draft is now meant: see [the history](page-history-of-another-token.md).
