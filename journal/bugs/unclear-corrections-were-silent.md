# ATLAS silently read the old tags of a correction that 0.2.0 stored

- **Found by** a model testing the [fix for such corrections](atlas-ignores-correction-from-old-export.md), which needs the corrected row.
- **How it showed.** With no later load of the row, a definition went by the correction's `written_` tags, and so by the old date, end or value.
- **Cause.** Nothing is left that says which field changed, so no answer can be known to be right.
- **Fix.** A correction of a data set's id is unclear if it has such tags, lacks `has_ids`, and no `Original` shows that the tags hold. `status` lists these, and the site refuses a query that may read one as written (`UnclearReads`). The test of a selector ignores dates, ends and values, since those are what is in doubt.
- **A `counts` token** is refused every such query while a site has one. A refusal by code would tell it that some patient has that code.
- **Cost.** Each segment's revisions are read once, at the first `status` or query as written. After that a site with none pays a look-up for each segment and a pass over its tail, once for each such query. It was not timed.
- **Not taken.** A probe, as for units, would have needed a new wire format and could not name the site. A note would have left the cohort wrong. Judging by the snapshot alone would refuse pinned snapshots for good, so once a correction is mended they give their old cohort again.
- **Tests.** `OldCorrectionsTest`, `WatchedCorrectionsTest`, and the case `atlas-correction-without-its-row`.
