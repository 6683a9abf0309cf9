# A waiting answer blamed the wrong cause

- **Found by** a model testing the workbench in a browser.
- **How it showed.** It named a site that was long back, and said nothing while the ledger or the gateway was down.
- **Cause.** One request waited for ten minutes, and its refusals were dropped.
- **Fix.** An exact token asks again every 10 s, refusals are shown above the bounds, and the sites are named as of the last asking.
- **Cost.** An audit entry every 10 s while an exact token waits. A blurred token still waits ten minutes a request, since each costs it a query.
- **Test.** `WorkbenchOutageTest.aWaitOutlastsANewTokenOnItsSnapshotAndSaysWhatIsInItsWay`.
