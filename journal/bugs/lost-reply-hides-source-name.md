# After a lost reply, `load` never named the file's source

- **Found by** a model testing the clients and readers.
- **How it showed.** One connection was reset in place of the reply. The command retried and exited with 0, but did not print how to take the file back.
- **Cause.** It prints that only if something was stored, and the repeat stored nothing.
- **Fix.** A repeat gets [the first outcome](repeated-replace-or-unload.md).
- **Cost.** None beyond that fix's.
- **Test.** `RacingLoadsTest.aFileWhoseReplyIsLostStillNamesItsSource`.
