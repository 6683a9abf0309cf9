# The largest part of a correction ended a small replica

**Found by** a model testing storage.

**How it showed.** A part of 100,000 events and 63 MiB ran a replica of 512 MB with 1.1 million patients out of heap.

**Cause.** A part adds a holder's row for each event. And a write that is alone may overdraw its budget, whatever else is on the heap, so charging those rows would have changed nothing.

**Fix.** Before a large write is proposed, what applying it takes must fit five sixths of the heap, beside patients, notes and unflushed tails. Otherwise it gets 503.

**Cost.** On 512 MB that part is now refused beside 500,000 patients. Four in a row were applied beside 350,000, and four such plain writes beside 1.4 million. The weight is an estimate, and the proposer knows only its own heap.

**Test.** `FullMemoryTest.aPartThatCouldNotBeAppliedWithinTheHeapIsRefused`.
