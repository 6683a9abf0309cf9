# A withdrawal that missed a change of `--ids` never makes up for it (open)

- **Found by** a model testing the fixes of withdrawals.
- **How it showed.** The ledger lost its disks while a site that had changed `--ids` was down. `withdraw y` exited with 0, and `local:a:y` was listed once the site was back. A ledger of 0.4.0 misses such a change too.
- **Cause.** A site has the ledger carry missed withdrawals along its merges only.
- **Why it is open.** Doing so for renamed patients would also hide those whom `--yes` declared other people, and the site does not record who they are.
- **Test.** `WithdrawnMergesTest.aWithdrawalReachesAChangeOfIdsThatTheLedgerHadForgotten`, marked.
