# A dealt load under a new source name parts records at one site only

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** A dealt export undid a merge, and was loaded with `--instead-of`. Withdrawing one of the two people then hid the other too. Release 0.4.0 kept no merges, and so did not.
- **Cause.** The new source's kept rows never had the merge, so the load does not say that it is undone. Only the site that is dealt the record's own events sees that.
- **Still open.** The sites would have to tell the command what they have parted. Dropping every merge of which such a load is silent would instead forget those whose old record the server has deleted.
- **Test.** `WithdrawnMergesTest.aDealtMergeIsPartedEverywhereUnderANewSourceName`, marked as a known bug.
