# A snapshot that no query made had an old date

- **Found by** a model testing the operator's tools.
- **How it showed.** With right clocks, the snapshot that `snapshots show` named had that day's write and a date three days old, so `TODAY` gave another cohort. After a rebuild it had no date.
- **Cause.** Only an audited command moved the date.
- **Fix.** [A vote of the clocks](../the-networks-date.md), where the options and the cost are. Every entry that hands a snapshot out is dated.
- **Test.** `SnapshotDatesTest.aSnapshotThatNoQueryMadeHasItsOwnDay`.
