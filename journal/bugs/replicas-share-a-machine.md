# Replicas that shared a machine each counted only themselves

**Found by** a model that read the manual and the benchmarks. No kill was shown on a real machine.

**How it showed.** By reading: each replica took events up to 60% of the whole machine, so two could be killed before either refused a write. The README said 11 bytes an event, where 13.4 had been measured.

**Cause.** `MemoryLimit` knew the machine's size, and not what was left of it.

**Fix.** Writes and loads are also refused when what Linux has available, in the machine or the container, would fall below a reserve. A load is reckoned at the measured 13.4 bytes an event. The README and the manual say 14.
An even share for each replica was rejected, since sites differ greatly in size.

**Not mended.** An event takes no less than before, so the targets of 12 bytes in memory, and of 24 on disk for the ATLAS data, are still missed. Loads that begin together at several replicas of a machine each see the same free memory.

**Cost.** Another program that fills the machine now stops writes. Speed was not measured.

**Tests.** `FullMemoryTest.writesAndLoadsWaitWhileOthersFillTheMachine` and `MemoryLimitTest`.
