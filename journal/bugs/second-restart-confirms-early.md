# A second restart of the ledger confirmed a site that had yet to report

- **Found by** a model reading the ledger's code.
- **How it showed.** In a test of the state machine, a site was in a snapshot without what its leader held.
- **Cause.** A restart dropped the position that the site had to reach. Its replicas had been given the low floor meanwhile, so they confirmed the site and named no new goal.
- **Fix.** The goal outlasts the restart. It can only delay a confirmation, and a leader that holds less still lowers it.
- **Cost.** One stored number for each such site.
- **Test.** `RecoveryTest.aSecondRestartDoesNotConfirmASiteThatHasYetToReport`.
