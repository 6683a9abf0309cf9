# A gateway was ready while it lacked the vocabulary

**Found by** a model testing the answers that are due, by reading.

**How it showed.** `/ready` passed while every query waited for the vocabulary's download, or was refused.

**Cause.** The probe took a snapshot and the directory, and left out that step of a query.

**Fix.** It waits for the snapshot's vocabulary too.

**Cost.** If a new vocabulary takes over 2.5 s to fetch, gateways are not ready meanwhile.

**Test.** `GatewayTest.aGatewayIsNotReadyWhileItsQueriesWouldWaitForTheVocabulary`.
