# An emptied ledger's audit numbers jumped unexplained, and two rebuilds shared one

- **Found by** the history checker, with [seed 9302](../making-the-checks-strict.md), and by reading.
- **How it showed.** The numbers jumped at `ledger-forgot`, though the manual allows that only at `ledger-restarted` and `rebuild-ledger`. Two rebuilds that no node saw both of gave their entries the same number.
- **Cause.** A ledger that had just been founded wrote no `ledger-restarted`, even if witnesses knew of an earlier one. A rebuild jumped to the start of its epoch, and two can share an epoch.
- **Fix.** Such a ledger writes that entry. A rebuild jumps by the clock, as a restart does. The checker is unchanged.
- **Cost.** None. If the clock is unusable, a number can still repeat.
- **Tests.** `UnseenRollbackTest.anEmptiedLedgersTrailSaysWhyItsNumbersJump` and `twoRebuildsThatNoNodeSawBothOfShareNoAuditNumber`.
- **Changed test.** `RecoveryTest` demanded the epoch's first number for a rebuild, which was the bug. It now demands the exact number that the entry's time gives.
