# A replica that lacked a large plan failed, instead of asking for it

**Found by** reading the logs of [an independent run under faults](../checking-the-speed-changes.md): 114 times "a message ends early", in 2,009 queries. No release has it.

**How it showed.** A plan of over 4 KB goes only with a part's first call. A later call that reached another replica, as a hedge or after a crash, failed there.
No answer was wrong. But such a query could not move off a slow or dead replica, or outlast the 15 s for which a plan is kept.

**Cause.** A replica reckons a plan's heap before it looks whether it has the plan. Measuring an empty plan gave 0 by luck, until plans began with their packed sets.

**Fix.** A request with no plan takes no heap.

**Why the tests missed it.** Their network forgets plans, but skipped that reckoning. It now makes it. The history checker's plans are small.

**Test.** `AbridgedPlansTest`.
