# An erasure ended every replica, again at each start

**Found by** a model testing storage.

**How it showed.** Erasing 10,000 patients with 5 million events past revision 1 ran every replica out of its 1,100 MB.

**Cause.** Each such row leaves a retraction, and the purge put them all into the open tail, on the heap.

**Fix.** `Retractions` fills the tail and writes the rest straight into segments of up to a million rows, off the heap. The contents are the same, so old entries replay alike.

**Cost.** A purge of over about 16,000 corrections needs the disk, so on a full one it waits for room. Writes wait while it runs.

**Test.** `PurgeTest.manyCorrectionsLeaveTheirRetractionsOutsideTheHeap`. Three replicas that 0.4.0 had left in the loop were up after 13 s, each with all 100,100 events of the other patients, and the erasure finished.

**Also.** Smaller entries would not have saved a site that has the large one in its log. Flushing between steps would take the flush's lock inside the store's, the reverse of their order, and would move the rows that the purge had found.
