# A correction under an id of 0.1.0 missed its row after the reload

- **Found by** a model testing the operator's tools.
- **How it showed.** After `--instead-of legacy`, a retraction from an earlier export got 200 and left the patient a member, until the next load.
- **Cause.** [The trace of a dropped id](old-id-misses-reloaded-row.md) was left only for ids of 0.2.0.
- **Fix.** Each event of 0.1.0 that a data set takes the place of leaves one too, and a correction under it gets 409. It lies among the source's corrections, since no later load names it again. Only the log and the comparison of a large file now look for a trace, so such a request no longer takes a further log entry.
- **Rejected.** Refusing every unknown id of that shape. A cross-site correction brings such an id to a site that never had it.
- **Cost.** One stored row for each such event until the source is unloaded, so that load stores about twice as many rows. Not measured.
- **Test.** `UpgradeReloadTest.aCorrectionUnderAnIdThatItHasDroppedIsRefused`.
