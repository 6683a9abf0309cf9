# A complete answer lacked a write that a silent replica held

- **Found by** reading, and shown by a model testing the operator's tools.
- **How it showed.** One replica lagged, a second went back with the ledger, and the third was down. Answers were complete without the write.
- **Cause.** Two restarted replicas confirmed their site.
- **Fix.** It takes [most that kept running, or all and a leader](../hearing-every-replica.md). After a full stop a site is now missing until all of its replicas are up and have elected.
- **A wrong guess.** We first meant to reuse "unbroken" from the withdrawals. But a replica becomes that as soon as half of the *other* sites have vouched.
- **Tests.** `HeardReplicasTest`, and `RecoveryTest.aSiteWhoseLeaderIsAheadIsMissingUntilItHasReported`. `RecoveryTest.aSnapshotFromTheDoubt…` is marked for what is left.
