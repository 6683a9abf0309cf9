# A late undo overruled a withdrawal of the same person by another id

- **Found by** a model trying to break the ledger's fixes.
- **How it showed.** Two merged records had each been withdrawn. An undo of one timed out at a paused node, and the admin then withdrew the other. When the node woke, answers listed the person.
- **Cause.** The two acts named different records, so their [turns](../turns-of-an-admin.md) were never compared.
- **Fix.** An undo takes its turn against all records of the person, also those that it does not show.
- **Limit.** It does not know the merges of a site that is down.
- **What failed.** Our first test passed without the fix. One act had hidden both of its records, so the undo already reached both.
- **Test.** `LateUndoOfMergedRecordTest`.
