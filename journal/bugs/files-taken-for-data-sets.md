# An event file was taken for a data set, or for an earlier release's

**Found by** a model testing the clients and connectors of 0.6.0.

**How it showed.**

- Two monthly exports of an OMOP site were loaded at another site, and January's was unloaded. February lost every event that January had too. So did any second source or write, if the event had a tag `table` and no id, or one of 14 or 15 characters.
- Such a row could never come back once `--replace` had dropped it, so the source could not be refreshed.
- `--instead-of` an unrelated event file switched off the stop for a retracted FHIR resource that comes again under a new id. The retracted diagnosis was back.

**Cause.** Nothing asked what kind of source a row has. The first two went by the row's tag and the shape of its id, which an export has too. The third took "no rows are kept" for "an earlier release loaded it", which holds for every source of event files. That stop was also off under any `--instead-of`.

**Fix.** `FileSources` answers from what the log has recorded of the source: it was loaded since release 0.4, and has no kept rows. A file's row gains holders. Its dropped id may come again as a first revision, in its own extract, as a serial number, or with `ownIds`. Any other higher revision is still refused, since it may be a correction from an old export. Writes go by this from log format 8.

**What else was weighed.** A new field for the source's kind would be empty for every source that exists today, and those are the ones at risk. Leaving no trace of a file's dropped ids is simpler, but mends no site that has such traces, and lets a correction of a loaded export miss.

**Cost.** One more stored row for each such event that is acknowledged twice, as for other events.

**Left.** Holders that 0.6.0 did not record are unknown until they load or write the event again. A named source that release 0.3 or older began, and that nobody has replaced since, is still judged by its rows' shape.

**Tests.** `FilesAndDataSetsTest`.
