# A retired site takes its merges with it

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** One site merged `old` into `new`, and was retired. Another had events of `old`. `withdraw new` exited 0 with no remark, and complete answers listed `old`.
- **Cause.** [Only sites keep merges](../withdrawing-merged-records.md), and the ledger does not ask retired ones.
- **Still open.** The ledger would have to keep them, as it would for a site that is down.
- **Test.** `WithdrawnMergesTest.aWithdrawalReachesTheMergesOfARetiredSite`, marked as a known bug.
