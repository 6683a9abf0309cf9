# A rollback forgot an added site

- **Found by** reading, and shown by a model testing the operator's tools.
- **How it showed.** A site was added and written to while the other was down. The ledger and its `cluster.yaml` went back, and answers were complete without that site.
- **Cause.** No other site had to know of a site before it acknowledged writes.
- **Fix.** A site [joins only once most others have saved its name](../witnessing-before-acting.md#an-added-site), so it waits while they are down.
- **Test.** `UnseenRollbackTest.aNewSiteWritesOnlyOnceMostOthersKnowItsName`.
