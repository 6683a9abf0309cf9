# An erasure passed over a site that one ledger node's configuration lacked

- **Found by** a model testing the operator's tools.
- **How it showed.** A ledger host missed the bundle that added site c. With c stopped, `withdraw --erase` exited 0, while c's log still had the patient.
- **Cause.** The node that took the request asked only the nodes of its own `cluster.yaml`.
- **Fix.** A site that the ledger knows, and has not retired, counts as missing if that node cannot ask it. It costs one more call to the ledger.
- **Test.** `ForgetfulSitesTest.anErasureIsNotCompleteWithoutASiteThatTheConfigurationLacks`.
