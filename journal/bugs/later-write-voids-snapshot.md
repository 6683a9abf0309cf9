# A write that was sent later made a snapshot unfinishable

- **Found by** a model testing 0.6.0.
- **How it showed.** An idle site restarted with the ledger, and its feed resumed as it started. A snapshot from before that had said `canBeFinished: true`, and now said false.
- **Cause.** The ledger compared the site's totals when its doubt ended, so new writes counted as ones that the ledger may have forgotten.
- **Fix.** A leader notes its totals before its first proposal, with the ledger's last mark, and testifies to those and to its present ones. If either are the ledger's, and were read after the ledger's restart, nothing later is news. A further restart of the ledger ends that finding.
- **Not taken.** Logging no write until the site is confirmed would need a guard on every kind of entry. Confirming a level site at once would skip its links, which the totals do not count.
- **Cost.** It holds from the ledger's format 9.
- **Left.** If that leader is replaced before the ledger has heard it, or was elected out of the ledger's reach, its writes still count. The site then really is ahead, and nothing shows since when.
- **Tests.** `RecoveryTest.aWriteOfALeaderThatBeganLevelIsNoNewsUnlessTheLedgerRestartsAgain`, and `TermBeginsTest`. The checker's judge no longer excuses such a write.
