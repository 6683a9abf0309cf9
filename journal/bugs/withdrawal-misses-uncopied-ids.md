# A withdrawal missed a change of `--ids` of which the ledger had no copy

- **Found by** a model, in earlier work on [withdrawals](../withdrawing-merged-records.md).
- **How it showed.** A patient withdrew while their site had been down since a rebuild. On its return, answers listed their other name.
- **Cause.** A site made up only for the merges that withdrawals had missed.
- **Fix.** It also calls the ledger after each new copy of its links, and the ledger follows the changes of ids in that copy.
- **Cost.** One more pass over such a site's names for each withdrawal, not measured.
- **Test.** `WithdrawnMergesTest.aWithdrawalReachesAChangeOfIdsThatTheLedgerHadForgotten`. A withdrawal from before the upgrade takes the same path, but was not tried.
