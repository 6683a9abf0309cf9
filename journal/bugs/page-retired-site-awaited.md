# A link from before `retire-site` waited for ever

- **Found by** a model testing the workbench in a browser.
- **How it showed.** The page said that it would finish once the site was back. `waitMs`, `--wait` and the packages waited out their whole time.
- **Cause.** An incomplete answer did not say that a site was retired, or had lost that version in an accepted loss.
- **Fix.** The ledger tells those from sites that are only in doubt, and the answer names them in `lostSites`. The gateway and all four clients then stop.
- **Rejected.** Leaving out the upper bound would have stopped old clients too, but it is true and useful.
- **Cost.** A new field in the answer.
- **Test.** `WorkbenchRetiredSiteTest`, `GatewayTest.aSiteRetiredSinceTheSnapshotIsMissing`.
