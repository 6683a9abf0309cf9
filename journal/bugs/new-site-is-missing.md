# Adding a site made every answer incomplete for some seconds

- **Found by** a model testing ordinary operation.
- **How it showed.** For 4 to 5 s, answers named the new, empty site as missing.
- **Cause.** It entered snapshots with its first report, but took no query until it had warmed up.
- **Fix.** A node that has never run and has no data serves while it warms up. Holding the first report back was rejected, since a first write makes one too.
- **Cost.** A gateway that is added to a network also serves its first queries cold.
- **Test.** `AddSiteTest.aNewSiteIsNotMissingWhileItWarmsUp`.
