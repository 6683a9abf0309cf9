# With full disks at a site and the ledger, there is no backup

- **Found by** a model testing disks and slow readers.
- **How it showed.** Backups and exports get 500 at every replica.
- **Cause.** Without the ledger, the audit entry needs a new file, for which no room is kept.
- **State.** Open. Worse bugs came first, and no fix has been tried.
- **Test.** `OperatorsMishapsTest.aBackupNeedsNoNewFileWhileTheLedgerIsAway`, in which a blocked name stands for the full disk. It is marked as expected to fail.
