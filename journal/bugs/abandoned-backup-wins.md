# `accept-loss` preferred a backup of a history that had been given up

**Found by** a model that ran the suspected losses on the real system.

**How it showed.** After one accepted loss, a longer backup of the abandoned history was restored beside a replica of the present one. A write that this replica held went, and a retracted event came back.

**Cause.** `LossSurvey` compared positions alone.

**Fix.** A replica also says how many losses its history has logged, and that is compared first.

**Cost.** None.

**Test.** `RestoredSiteTest.aLongerBackupOfAHistoryThatWasGivenUpLosesToAReplicaOfThePresentOne`.
