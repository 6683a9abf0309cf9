# A long list of ITS VALUE guards ended a site

- **Found by** a model testing the stated limits at their edges.
- **How it showed.** One count with 500 such guards, over one patient of 200,000 pulses, ended all three replicas with `OutOfMemoryError`.
- **Cause.** Each event was judged by all guards in turn, so every guard's `Partners` was alive at once, at 12 bytes a row. None of it was charged to the batch, since a store's interface has no place for a `Scratch`.
- **Fix.** Each guard judges all events and is dropped before the next begins. Rows of terms are kept for later guards only while they are few. Selections get the running batch's account from `Scratch.ofBatch()`, which throws outside a batch, and charge their rows, counts and fingerprints to it. Judging checks for cancellation every 4,096 rows.
- **Not taken.** Charging each `Partners` and refusing the query would have been three lines. It would also have refused lists that were answered before.
- **Cost.** Where whole events are wanted, as for a dated index, those that pass are kept in a set and known again on a second read, because a store promises no order. So the step's own events now also fall under the limit of about 500,000 for each 512 MB. The table of `WorkTest` stayed within its tolerance. Time was not measured.
- **A weak first test.** With 5,000 events, one of its two forms passed without the fix. It has 20,000.
- **Test.** `DenseHistoriesTest.manyGuardsOfValuesTakeNoMoreHeapThanOne`.
