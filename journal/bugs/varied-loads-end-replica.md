# Loads with many distinct tags together ended a replica

**Found by** the model that was bounding a replica's heap for writes, when it looked for the same mistake in loads.

**How it showed.** Eight loads at once, each of 150,000 events with eight differing tags, ended a replica of 512 MB with `OutOfMemoryError`.

**Cause.** Each load's tables and dictionaries are bounded, but the number of loads at once went by the cores alone.

**Fix.** A load whose distinct tags pass a thirty-second of the heap needs a turn, of which there is one for each 384 MB (`VariedLoads`). Fewer loads at once for every small heap was rejected: plain loads need little heap, and two stalled loaders would have blocked all others.

**Cost.** Such loads run one at a time on the smallest heap, and get 503 after a minute's wait. Each event with details costs one more look-up until the turn is taken; not measured.

**Test.** `VariedLoadsTest`. It tests the turns, and not the heap.
