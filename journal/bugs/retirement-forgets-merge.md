# A retired site takes its merges with it

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** One site merged `old` into `new`, and was retired. Another had events of `old`. `withdraw new` exited 0 with no remark, and complete answers listed `old`.
- **Cause.** [Only sites keep merges](../withdrawing-merged-records.md), and the ledger does not ask retired ones.
- **Fix.** The ledger keeps a copy, which a load renews before it counts. It speaks for a site that is retired, and for one that is down, which had the same gap.
- **What remains.** A rebuild with no backup loses the copy of a retired site: `WithdrawnPatientsTest.aRetiredSitesMergesOutlastALossOfTheLedger` is marked as a known bug. The other sites would have to keep it, sealed like the list.
- **Test.** `WithdrawnMergesTest.aWithdrawalReachesTheMergesOfARetiredSite` and `aWithdrawalReachesTheMergesOfASiteThatIsDown`.
