# ATLAS ignored a correction that was made from an export of 0.2.0

- **Found by** a model testing the fixes to corrections.
- **How it showed.** A row dated 1900 was corrected to its true date, and kept `written_date=1900-01-01`. Definitions went on reading that. Ends, values, units, sexes and source codes were alike.
- **Cause.** That export has no [mark](atlas-ignores-correction-of-old-row.md), so the correction alone does not say which field changed.
- **Fix.** The site supplies the mark. It makes it from the data set's row while it has that, and keeps it in the row's `Original` from the first correction on (`StaleTags`). A correction that 0.2.0 stored has neither, but the next load of its row brings one: it then loses its stale tags as its next revision, as in a merge. Times are compared by local date, since later loads may move a date alone.
- **A wrong guess.** This had been given up because comparing with the newest row [had failed](correction-depended-on-replica.md). The row at revision 1 does not change, so a replica that has caught up gives the same for a repeat and for any order.
- **What the fix broke,** as a model testing it found. A row whose id has changed was compared as this release reads it, so a correction lost a unit that 0.2.0 had never read. The command now sends the mark of the old reading (`SupersededId`). And the next revision clashed with a part that waited, which stopped the load; that correction is now left to a later load.
- **Not taken.** Changing a stored correction under its own revision: a load removes only its source's rows, which is what keeps corrections safe from it.
- **Cost.** A request with such a correction takes one more log entry, and two look-ups for each; not measured. An `Original` of an OMOP row has up to 125 more characters. The sender of a correction that the reload has raised must pass over one revision, and gets 409 otherwise.
- **What no fix reaches.** A correction that 0.2.0 stored, whose row no later load has: nothing is left that says what it changed. Queries that read it are [refused](unclear-corrections-were-silent.md).
- **Test.** The cases `atlas-correction-of-old-export`, `atlas-correction-stored-stale` and `atlas-correction-of-reread-row`, `CorrectedRowsTest.staleTagsStayWhileAPartHasTheNextRevision`, and `DerivedTagsTest`. It was also seen on a cluster that 0.2.0 had loaded and corrected.
