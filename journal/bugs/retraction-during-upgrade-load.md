# The upgrade undid a retraction that was made while it ran

- **Found by** a model running suspected losses.
- **How it showed.** A retraction got 200 during the reload, and the event was live afterwards.
- **Cause.** Old ids were checked only in the view that the load took at its start.
- **Fix.** The log notes when each source last had an event corrected, and does not adopt a load that replaces that source and was compared before.
- **Cost.** Under a steady stream of corrections, `--instead-of` fails and must be run again.
- **Test.** `UpgradeReloadTest.aRetractionBeforeTheLoadCountsIsKept`.
- **What review found.** The reload after 0.2.0 changes ids too, and had no such guard (`CorrectedRowsTest.whenItComesWhileALoadChangesTheEventsId`).
