# A former leader with an uncommitted entry never caught up

- **Found by** a model reading Ratis's source beside ours.
- **How it showed.** It lagged until a further purge, and the next single fault stopped the site's writes.
- **Cause.** The leader searched back for a common entry, ran off its log's start, jumped to the follower's end, and counted that as progress.
- **Fix.** `Appender` remembers that a search is under way. If that leaves the log, the follower is told to copy the checkpoint.
- **Cost.** None known.
- **Test.** `CatchingUpTest.aFormerLeaderWhoseUncommittedEntriesReachIntoTheLogCatchesUp`.
