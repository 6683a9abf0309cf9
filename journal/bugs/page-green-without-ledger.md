# With no ledger the header stayed green, and a search showed nothing

- **Found by** a model testing the workbench in a browser.
- **How it showed.** "3 sites up", and an empty list.
- **Cause.** The header asked only about sites, and a failed search was dropped.
- **Fix.** The header also asks `/ready`, and a failed search shows its cause in the list.
- **Cost.** One more request every 3 s.
- **Test.** `WorkbenchMishapsTest.withoutTheLedgerTheHeaderAndTheSearchSaySo`.
