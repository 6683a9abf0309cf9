# A hung gateway was never reported

- **Found by** a model testing the workbench in a browser.
- **How it showed.** "Asking the sites…" stayed for the 150 s that it was watched.
- **Cause.** Requests had no time limit.
- **Fix.** Each waits for its own limit and 6 s more for the reply's head.
- **Cost.** None.
- **Test.** `WorkbenchMishapsTest.aHungGatewayIsReported`.
