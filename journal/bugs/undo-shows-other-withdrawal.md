# An undo ends a merged record's own withdrawal

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** Two people's records were merged by mistake. Each withdrew, and one undid it. Both showed, also once the records were parted. Release 0.4.0 kept the other hidden.
- **Cause.** A withdrawal gives all merged records one ballot, and the list does not say which of them was named. So the second looks like a repeat of the first.
- **Still open.** It takes a mark in the list, and so a new format. Leaving the other record its earlier ballot would stop the undo of a repeated withdrawal from showing it.
- **Test.** `WithdrawnMergesTest.anUndoSparesAMergedRecordsOwnWithdrawal`, marked as a known bug.
