# Audit numbers were used twice

- **Found by** a model that checked recorded requests against the promises.
- **How it showed.** Queries between a rollback of the ledger and its rebuild got the numbers of lost entries.
- **Cause.** Only the rebuild made the numbers jump.
- **Fix.** They [jump at every restart of the ledger](../witnessing-before-acting.md#audit-numbers). A gap alone no longer shows a loss.
- **Test.** `UnseenRollbackTest.noAuditNumberIsGivenTwice`.
