# An erasure passed over a replica that the ledger's configuration lacked

- **Found by** a model, by reading.
- **How it showed.** In a test, a site with such a seat counted as done.
- **Cause.** A ledger node asked only the replicas of its own `cluster.yaml`.
- **Fix.** Each node that answers names its group's seats. A group with a seat that cannot be asked counts as missing.
- **Rejected.** The ledger's own record of replicas can name one that was replaced, and would keep an erasure incomplete for good.
- **Test.** `ForgetfulSitesTest.anErasureIsNotCompleteWithoutAReplicaThatTheConfigurationLacks`.
