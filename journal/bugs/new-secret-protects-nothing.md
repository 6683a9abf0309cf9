# A second rebuild lost the withdrawals after `--backup --lost-secret`

- **Found by** a model reading the ledger.
- **How it showed.** A rebuild with no backup refused the sites' lists, though it had the new secret. With `--lost-secret`, hidden patients came back.
- **Cause.** The ledger went on sealing with the backup's key, and was its only holder.
- **Fix.** [The list holds that key, wrapped under the new secret](../after-a-second-rebuild.md).
- **Cost.** Four entries of the list.
- **Test.** `WithdrawnPatientsTest.aNewSecretProtects…` and the next.
