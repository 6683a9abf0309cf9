# `status` said that a retired site made answers incomplete

- **Found by** a model testing the operator's tools.
- **How it showed.** `retire-site` retired a site that was down, but had to leave it in `cluster.yaml`. `status` called the network not serving, and advised starting the site.
- **Cause.** It went by `cluster.yaml` alone.
- **Fix.** The ledger's leader names the retired sites in its status. They count towards no outage, and their nodes get one line that says what is left to do.
- **Not a bug.** The command took 62 s to fail, since it repeats a request that gets 503 for a minute, in case the other sites come up.
- **Tests.** `VerdictTest.aRetiredSiteThatIsStillConfiguredIsNoOutage` and `RestartedLedgerTest.aWitnessOfARevocationRetiresOnlyOnceMostOtherSitesKnowOfIt`.
