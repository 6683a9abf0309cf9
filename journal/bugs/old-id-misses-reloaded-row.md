# A correction under an id of 0.2.0 missed the reloaded row

- **Found by** a model testing the upgrade.
- **How it showed.** The extract was loaded again, unchanged, and some rows [got new ids](ids-of-0-2.md). A retraction from 0.2.0's export then exited 0 and left its row live, and a correction stood beside it, until the next load.
- **Cause.** The load dropped the old id without a trace, and only loads look for former ids.
- **Fix.** The load leaves a row for each such id among its source's (`SupersededId`). A correction of an id that has only that row is refused with 409, and told to start from a new export.
- **Not taken.** Passing the correction on to the new id. The row would have to name it in a tag, each distinct set of tags takes heap, and all rows of an extract may change.
- **Cost.** One stored row for each changed event. A request that corrects an id of a table's shape takes one more log entry, and two look-ups for each; not measured.
- **What was left,** and mended later: [a correction that races that load](old-id-races-reload.md).
- **Test.** The case `ids-of-0-2`.
