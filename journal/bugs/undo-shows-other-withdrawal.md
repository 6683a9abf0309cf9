# An undo ends a merged record's own withdrawal

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** Two people's records were merged by mistake. Each withdrew, and one undid it. Both showed, also once the records were parted. Release 0.4.0 kept the other hidden.
- **Cause.** A withdrawal gives all merged records one ballot, and the list does not say which of them was named. So the second looks like a repeat of the first.
- **Fix.** [Paired ballots](../withdrawing-merged-records.md) mark the records that were only reached by a link. An undo shows nobody while a linked record has a withdrawal of its own, and says so.
- **Cost.** An undo must name the record that was withdrawn, and not another of the person's.
- **Wrong guess.** That it took a new format of the list.
- **Test.** `WithdrawnMergesTest.anUndoSparesAMergedRecordsOwnWithdrawal` and `twoWithdrawalsOfMergedRecordsTakeTwoUndos`.
