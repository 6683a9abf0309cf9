# Leads on loading again

From reading the code, and not run.

## Open

- A correction by an id that its event no longer has, sent after `--instead-of`, changes nothing until the next load.
- Two first loads of one event under two names, at the same moment, leave it with one holder. So does a source's very first load of a data set after a file of its own export, and an `unload` while a part that repeats the event still waits.
- With `--deal`, a correction that comes between the last check and a site's comparison is missed if its row changes sites. The next load mends it. The stop for a changed row sees only new rows at the corrected row's own site.
- With `--deal`, a FHIR death with no date that first comes in a delta lies at the record's `lastUpdated`, where a first load would put it after the last event.
- A merge that comes in a delta does not join the two records' overlapping stays. An admission with a date alone does not move before timed events that a later load brings.
- A folder of several exports is as new as its newest manifest, so an old export inside it is not seen as late. Two of its files with the same bytes count as the first.
- `unload` erases the digests of a retracted event. If its resource then comes in a version with more events, the retraction is matched by its place again.
- The events of corrected resources, and the load's deaths, are held in the site's heap, uncounted. Millions of them may fill it.
- In a whole FHIR export, a resource whose patient is an identifier that no Patient has is skipped with only a line in the report.
- A merge does not move what 0.2.0 corrected of a resource with one event, until a load has that resource.
- `unload --source legacy` goes by the shape of an id.

## Settled

- `--replace` undoing a file's corrections, contained resources, a deletion under a corrected first id, and a merge that leaves a corrected event: each has its file in `../bugs`.
- An Encounter with a date alone for its end, sent again without its timed events, keeps its stored times by the fix for [deaths](../bugs/fhir-delta-moves-death.md).
- `unload` of a data set also takes back the corrections that were loaded under its name. That is meant: they were acknowledged to that source.
