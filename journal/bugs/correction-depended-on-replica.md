# What a correction stored depended on the replica and the moment

- **Found by** models testing the clients and the core.
- **How it showed.** In four ways, each with a correction of an OMOP row that was made from an export:
  - A replica that had been paused during the load kept the old concept's id, so ATLAS had the old diagnosis for good.
  - A row that was retracted and brought back unchanged lost its ids.
  - A part that had got 200 got 409 when it was repeated after a later retraction.
  - A corrected date was ignored by ATLAS, which went on reading `written_date`. Ends and values were alike.
- **Cause.** The replica that took the request dropped stale tags by comparing with its own newest row, before the log, and only for codes.
- **Fix.** An export adds the tag `as_exported`, with digests of each field and of the tags that follow from it. Every way in removes it, and with it the tags that stayed while their field changed (`DerivedTags`). Nothing stored is read.
- **Not taken.** Deciding when the entry is applied would still depend on the order of revisions. Storing the digests would give each row its own set of tags, and sets take memory.
- **Cost.** An exported OMOP row is about 30 characters longer; the time was not measured. Rows that 0.2.0 loaded [got the mark later](atlas-ignores-correction-of-old-row.md).
- **Test.** `DerivedTagsTest`, `WritePathTest.whatACorrectionKeepsOfAnOmopRowDependsOnNoStoredRow`, and the case `atlas-corrected-code`, which now corrects a real load from its real export.
