# After a power cut, only retiring a dead hospital let the others answer

- **Found by** a model that checked recorded requests against the promises. The fix for rolled-back withdrawals in 0.4.0 caused it.
- **How it showed.** All nodes were killed, and one site stayed down. Every answer was empty, even with `sites`. Every issued token got 503, also one that was created afterwards.
- **Cause.** The silent site may be the last to know of a withdrawal or revocation, and consent to lose those was tied to retirement.
- **Fix.** [`stop-waiting`](../ending-a-wait.md) takes that consent alone, and new tokens need none. It costs an entry that waits for the ledger's switch, and a jump in ballots. The wait itself stays, since no rule can end it safely.
- **Tests.** `StopWaitingTest`, which replaces the marked test of `OpenBugsTest`, and `DeadSiteAfterPowerCutTest`.
