# A withdrawal that only a silent replica knew was overlooked

- **Found by** reading, and shown by a model testing the operator's tools.
- **How it showed.** One replica lagged, a second went back with the ledger, and the third was down. A withdrawn patient was listed, and a revoked token worked.
- **Cause.** "Every site is heard" meant most replicas of each, though those had restarted.
- **Fix.** [Every replica is heard](../hearing-every-replica.md). After a full stop, one dead replica now holds up all answers until it starts or an admin runs `stop-waiting`.
- **Tests.** `ForgetfulSitesTest.afterAFullStopEveryReplicaIsHeard` and `soIsEveryReplicaOfTheFewSitesThatKeptRunning`.
