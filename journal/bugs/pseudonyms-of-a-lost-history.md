# The ledger keeps pseudonyms that only a lost history had (open)

- **Found by** a model testing the operator's tools, by reading.
- **How it shows.** A patient's only writes are given up with `accept-loss`. The name stays in the ledger's directory after the last snapshot that needs it has expired. No answer is wrong.
- **Cause.** Only a site's erasure blanks a name, and the site no longer knows this one.
- **Not fixed, and not tried.** The ledger could blank an earlier history's names once no snapshot or pin names it. That changes what old log entries do at a replay, so it needs new rules in the log, and a wrong blank gives false members. There was no time left to have it tested.
- **Test.** `DirectoryTest.aNameThatOnlyALostHistoryHadGoesWithItsLastSnapshot`, marked as a known bug.
