# A rebuild undid a withdrawal that 0.1.0 had taken before any part

**Found by** a model that ran the suspected losses on the real system.

**How it showed.** The correction took effect after the upgrade and a rebuild, though its withdrawal had got 200.

**Cause.** The upgrade tells each outcome to the correction's sites, and such a withdrawal names none.

**Fix.** At its first entry of format 3 the ledger has every site log those withdrawals. A site notes one even if it knows it, because only the note ends the telling.

**Cost.** Every site learns the ids of those corrections, once.

**Test.** `RecoveryTest.aWithdrawalThatOnlyAnEarlierLedgerKnewIsLoggedAndOutlivesARebuild`.
