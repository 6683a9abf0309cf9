# A replica that named no seats spoke for its whole site

- **Found by** a model testing the core, by reading. It was then shown in a test.
- **How it showed.** Two of a site's three replicas were taken out of `cluster.yaml` but still had seats. While the third was starting, distrusted or empty, it was enough to witness a revocation, and to let two restarted ledger nodes elect a leader. That is [an earlier bug](witnesses-counted-without-seats.md) by another door.
- **Cause.** Only a trusted, running member names seats, and `HeardReplicas` took "none named" for "none to count".
- **Fix.** If no replica that answered names seats, every replica that the ledger has on record for the site must answer. That is the list which [`accept-loss` goes by](accept-loss-forgets-removed-replicas.md). Most of the list would not do, since two replicas that were just added are most of three and know nothing.
- **Weighed and dropped.** A distrusted replica could name the seats in its log, but that log may be a restored backup's or another history's, and an empty one has none. Counting such a site as down could stop a ledger and a restored site for good, each waiting for the other.
- **Cost.** For those two purposes a site counts as down while one of its replicas is silent and none of the others has started as a member. That includes [one that was replaced since the last write](replaced-replica-holds-the-ledger-up.md).
- **Test.** `RestartedLedgerTest.aReplicaThatNamesNoSeatsDoesNotSpeakForThoseThatWereTakenOut`. On a cluster, `token revoke` got 503 beside one empty replica, and succeeded once the other two were back.
