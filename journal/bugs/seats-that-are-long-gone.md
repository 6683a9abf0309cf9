# A restored site could wait for seats that were long gone

- **Found by** a model testing [the wait for removed nodes](removed-majority-and-restores.md), by reading. Both forms were then shown in tests.
- **How it showed.** A replica that had been down since before its site's other replicas were replaced refused `accept-loss`, though a newer backup had been restored beside it. And a restored replica that stopped while it formed its group waited, at its next start, for the backup's members.
- **Cause.** Every replica asked for the removed nodes of its own log. The mark of a restore was deleted before the log named the new member.
- **Fix.** Only the most advanced log speaks for the seats. The mark holds the backup's last index and stays, so it covers just the lists of members that came with the backup.
- **Cost.** None measured.
- **Tests.** `ResizedGroupTest.theSeatsInAnOlderLogThanABackupsAreNotAwaited` and `aBackupOfThreeIsRestoredAsAGroupOfOne`.
