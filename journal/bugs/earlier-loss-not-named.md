# After a second loss, a snapshot that the first took had no `lostSites`

- **Found by** a model testing the operator's tools.
- **How it showed.** The answer was rightly incomplete, but `waitMs` ran to its end.
- **Cause.** The ledger looked only at the latest loss, and left earlier ones to the replicas, who can only refuse.
- **Fix.** It also looks at each earlier loss of which it knows how far back it went. A first form changed the rule for the last loss too, which `ReportsTest.aLostVersionIsMarkedAndNoOtherIs` caught.
- **Cost.** None. Of several losses that 0.2.0 accepted, it still knows only the last.
- **Test.** `RecoveryTest.aSnapshotStaysKnownAsLostAfterASecondLoss`.
