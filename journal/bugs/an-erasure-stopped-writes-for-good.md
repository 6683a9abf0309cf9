# Erasing one patient stopped a site's writes for good

**Found by** a model testing 0.6.0. After two monthly files of 3 million events, or 730 daily ones with retractions, `withdraw --erase` was never confirmed and nearly every write got 503. A restart replayed the same.

**Cause.** Applying a purge looked up the event of every holder's row at the site, and read all retractions once for each source. Each unnamed file is a source. Once that took over 9 s, the leader gave up waiting, and logged the same purge again.

**Fix.** Since format 8 the leader searches before it logs, and the entry lists the rows (`ErasedControlRows`). The leader logs no purge while an earlier entry is unapplied.
An older entry keeps its rule, but reads the retractions once, and a repeat reads only what has come since (`OrphanedRows`). So a stuck site gets through its backlog. [A site with a past](../a-site-with-a-past.md) has the options.

**Cost.** Two fields in the entry. A purge of format 7, as one is during the roll, still held writes up for 11 s at 3 million holders' rows. A purge no longer takes holders' rows that an unload of other patients' events has left behind.

**Tests.** `BoundedEntriesTest`, and `SameVerdictsTest` with both rules.
