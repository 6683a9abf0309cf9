# One write within the limits ended or stalled a site's replicas

**Found by** a model testing limits and crashes. It suspected the same of small files, which a test then showed.

**How it showed.** 100,000 events with 32 differing tags each, in 58 MiB, got 503 from replicas of 512 MB. They then ran out of heap or collected garbage without end, once even after a restart. A file of 16,000 wide rows took the same way with no limit on its size.

**Cause.** A short tag takes ten times its text as strings. The receiver held all events so, every replica decoded them again and kept them in a tail that was bounded in rows, and the flush made two more objects for each tag. The entry itself was held up to three times.

**Fix.** The receiver encodes events as they arrive (`EncodedEvents`). A replica reads the entry in place, and packs the tags of a heavy batch (`EventBatch`), also in the tail. Tails, a segment's dictionary and a small file are bounded in bytes, and a heavier file is loaded as segments.
The log's format and every verdict are unchanged, so old entries replay as before, in less heap.

**Rejected.** A limit on a write's weight would have refused some writes of 50,000 events. Storing a batch in slices would have shown half of it after a failed disk.

**Cost.** Speed was not measured. With heaps under 1 GB, data with very many distinct tags makes more segments.

**Tests.** `SmallHeapTest`, which ends the replica without the fix, and `HeavyBatchTest`. Three writes of 59 to 63 MiB at once, one at each replica of 512 MB, were saved after 7, 19 and 33 s.
