# A dealt load under a new source name parts records at one site only

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** A dealt export undid a merge, and was loaded with `--instead-of`. Withdrawing one of the two people then hid the other too. Release 0.4.0 kept no merges, and so did not.
- **Cause.** The new source's kept rows never had the merge, so the load does not say that it is undone. Only the site that is dealt the record's own events sees that.
- **Fix.** The command first asks each site which records it has as merged, and the load says of each such Patient whether it still is.
- **Rejected.** Dropping every merge of which a load is silent would forget those whose old record the server has deleted. The former source's kept rows may be lost.
- **Cost.** One more request to each site for a FHIR load.
- **Test.** `WithdrawnMergesTest.aDealtMergeIsPartedEverywhereUnderANewSourceName`.
