# A late release ended a later pin

- **Found by** a model following other testers' leads.
- **How it showed.** A release timed out at a paused ledger node, and the snapshot was pinned again. When the node woke, the snapshot got 410 for good.
- **Cause.** The last to reach the ledger won. Reading showed the same for a forced expiry, which took the snapshots made since, and for a token whose revocation had overtaken its making.
- **Fix.** [Turns](../turns-of-an-admin.md), where the options and the cost are.
- **Test.** `LateActsTest`.
