# A node that was cut off did not say that it could not check the token

- **Found by** `SecurityTest.aSiteRestartedWithoutTheLedger…`, which failed once at a load of 100 on 32 cores.
- **Cause.** After 3 s without the ledger a node refuses at once, in general words. On a slow machine those seconds had passed before the test's write. Both refusals were true, and both were 503.
- **Fix.** The quick refusal names the token too. It costs nothing.
- **Test.** The same test now also waits for that state, and failed there without the fix.
