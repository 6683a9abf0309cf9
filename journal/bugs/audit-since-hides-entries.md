# `audit --since` hid entries

- **Found by** a model reading the code.
- **How it showed.** With `--act` or `--who`, one old entry that a cut-off replica sent late ended the list.
- **Cause.** The command stopped at the first page with no entry in time, but entries are not in order of time.
- **Fix.** The ledger filters by `since`, and the command reads to the end.
- **Rejected.** Stopping after a long run of old entries only makes it rarer.
- **Cost.** It takes one ledger command for each 1,000 entries that are not archived.
- **Test.** `LateAuditEntryTest`.
