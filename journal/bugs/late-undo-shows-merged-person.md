# A late undo shows a person who has since withdrawn by another id

- **Found by** a model testing the ledger's changes, from reading how turns and merges meet.
- **How it showed.** A withdrawn record was merged into another, so the load stopped until that was withdrawn too. Later an undo of the survivor, with its turn, timed out at a paused ledger node. The admin withdrew the person by the old id, with exit 0. When the node woke, complete answers listed the survivor. Had the undo arrived in time, that withdrawal would have hidden both.
- **Cause.** A withdrawal records its [turn](../turns-of-an-admin.md) only for the ids that it names, since `WithdrawalRoutes` takes the ballot before it asks for merges. An undo adds merged records only if they share its patient's ballot. These two were withdrawn apart, so the acts have no subject in common.
- **Still open.** An undo's turn could be checked against all of the person's records, also those that it leaves hidden. That would not cover a merge whose site is silent when the undo arrives; recording the withdrawal's turn for the merged records would.
- **Test.** `LateUndoOfMergedRecordTest`, marked as a known bug.
