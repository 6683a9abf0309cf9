# Ids that were corrected often stalled a site's writes

**Found by** a model testing storage.

**How it showed.** A feed corrected the same 100,000 events again and again. Revision 74 took 9.9 s of a core to apply, and small writes beside it got 503.

**Cause.** Each look-up read from disk the id of every revision that snapshots keep, and only then asked whether the row was dead.

**Fix.** It asks first, mostly by one bit in memory. So do a load's look-ups, and a compaction that carries kills over while writes wait.

**Cost.** None. In one run on a busy machine, revision 2 took 0.5 s, and every tenth from 22 to 92 took 1.9 to 3.8 s. All 332 small writes got 200. Each kept revision still costs an entry of the index, so many hundreds may stall writes again. That was not tried.

**Test.** `HeavyBatchTest.aWriteReadsNoIdOfARevisionThatIsOnlyKeptForSnapshots`. It zeroes the dead rows' file, and so needs no clock.

**Also.** Stopping at the first stored row, newest segment first, would make the cost flat. We left that: if old data ever had two stored rows for an id, replicas with different files would judge a write differently.
