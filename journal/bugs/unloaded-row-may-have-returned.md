# A correction was taken for an unloaded row that had returned

- **Found by** a model testing the connectors, in three ways: [another person](reload-under-another-person-doubles.md), [a reload in parts](reload-in-parts-misses-retraction.md) and [two unloads](two-unloads-miss-retraction.md).
- **How it showed.** It got 200, and missed or doubled the row.
- **Cause.** It was taken unless the reload had left a trace, and a reload had to guess which unloaded rows it replaced.
- **Fix.** `UnloadedRows.objectionTo` takes it only if the row went in the newest unload, and no named source has been loaded since. The next load then judges it. Otherwise it gets 409, unless the id is stored again.
- **Cost.** An unrelated load or unload also brings that 409, until the row is back.
- **Not taken.** Wider traces would need a rule for each way to return. Refusing from the unload on would also refuse what the reload can apply.
- **What is left.** An event file's derived ids, and those of an earlier release's unload, leave nothing once they are erased.
- **Tests.** `ReloadFindsTest`.
