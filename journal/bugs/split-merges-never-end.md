# A replica merged the same segments for ever

- **Found by** a model that tested memory, by reading. Another showed it.
- **How it showed.** A replica of 512 MB with `segmentRows=50000` got 1.2 million events, each with 32 distinct tags. With no further write it rewrote 96 segments into 96 others, a part every 20 s, until it was stopped six minutes later. `status` said `compacting`. The default size needs 80 times the rows. Nothing was lost or wrong.
- **Cause.** A merge that runs out of heap, or fills a dictionary, ends segments early. The policy left such small, overlapping segments alone only if one merge had made them all. A large merge is done in halves, so their outputs looked worth merging with each other, which was done in halves again.
- **Fix.** The outputs of all rewrites that ended a segment early count as siblings (`Rewrite.SPLIT_EARLY`), so a merge needs an input that is not one of them. Restarted with the fix, the same replica came to rest after 13 rewrites, in two minutes.
- **Cost.** Segments that were split in a passing shortage wait for new data beside them, or a restart, before they are joined. That was already so for those of one merge. The mark is not stored, so a restart merges them again. Not measured.
- **Test.** `SettledMergesTest`. Without the fix, 4 of its first 16 seeds passed 60 merges, all at 18 segments' worth of rows. With it, 150 seeds came to rest.
- **Since.** Such a merge now [cuts its range of patients](../tag-layouts.md#merges-that-gain-nothing), and the mark is stored. Siblings are gone.
