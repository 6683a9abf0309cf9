# A link from before `retire-site` waits for ever

- **Found by** a model testing the workbench in a browser.
- **How it showed.** The page says that it finishes once the site is back.
- **Cause.** An incomplete answer does not say that a missing site is retired, and a researcher's token has no other way to learn it.
- **Fix.** None yet. The gateway should leave such an answer unbounded or mark the site, so that every client stops waiting.
- **Cost.** None.
- **Test.** `WorkbenchRetiredSiteTest`, marked as a known bug.
