# A mark that was not saved counted as witnessed

- **Found by** a model reading the code.
- **How it showed.** In a test, a write was acknowledged though two of three replicas could not write the ledger's mark.
- **Cause.** The I/O error was only logged.
- **Fix.** Such a replica [refuses to be a witness](../witnessing-before-acting.md#a-mark-that-was-not-saved), so a site with most disks failing takes no writes.
- **Test.** `UnseenRollbackTest.aReplicaThatCannotSaveAMarkIsNoWitness`.
