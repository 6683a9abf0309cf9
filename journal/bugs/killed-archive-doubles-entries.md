# A killed `archive-audit` left entries twice

- **Found by** a model testing the promises that were put back.
- **How it showed.** The command was killed between saving a file and telling the ledger. If the next run moved more entries, every later check of the folder failed. Nothing was lost.
- **Cause.** The longer file has another name, so the first stayed.
- **Fix.** Once the ledger has the hash, a file whose text is the start of the new one is deleted. No cost.
- **Test.** The end of `AuditArchiveTest`.
