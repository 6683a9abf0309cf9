# A restore brought a mistaken change of `--ids` back, and an erasure followed it

**Open.**

- **Found by** a model testing the fixes to withdrawals.
- **How it showed.** A source changed to the network's ids by mistake, was backed up, and changed back. A stranger with the same network id was erased. After a restore, the local patient had left an older snapshot for good.
- **Cause,** by reading. The ledger keeps the partings from before a loss, but not that a change of ids was taken back.
- **Test.** `RestoredLinksTest.anErasureFollowsNoMistakenChangeOfIdsThatARestoreBroughtBack`, marked.
