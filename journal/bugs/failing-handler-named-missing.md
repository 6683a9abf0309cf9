# A query that failed in a healthy site's handler named the site as missing

**Found by** a model reviewing the code, and shown by one testing the answers that are due.

**How it showed.** `"L" > 3 TIMES "range_high"` over 20,000 distinct ranges gave `incomplete` after 9 s, with a `StackOverflowError` in the site's log.

**Cause.** `FilterResolver` chained one `Either` for each threshold, and readers recurse down it. The gateway repeated a failed call until the deadline, and took the lack of progress for a stall.

**Fix.** A row is tested by the filter of its own form, looked up in a list. A balanced tree of alternatives was tried first: it did not overflow, but took 27 s for 40,000 rows. Once every replica that is up has thrown twice on one request, the query ends with `internal`. One fault is not enough, since a node that is stopping may throw.

**Cost.** Not measured.

**Test.** `ManyRangesTest`, `FailingSitesTest.aQueryThatFailsInTheHandlerOfEveryReplicaIsAFaultAndNamesNoSite`.
