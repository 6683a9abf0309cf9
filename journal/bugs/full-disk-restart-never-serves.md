# Replicas that restarted on full disks served nothing

**Found by** a model testing storage.

**How it showed.** With 100,000 events since the last checkpoint, they gave no answer and no backup until there was room.

**Cause.** Replaying more than four tails forced a flush, whose failure failed the entry.

**Fix.** Tails that the disk will not take stay on the heap, up to a third of it.

**Cost.** Past that third, the replica still waits for room.

**Test.** `HeavyBatchTest.aLogIsReplayedOnADiskThatTakesNoSegment`. `EventStoreTest` demanded the refusal at five tails, and now demands it at the new bound.
