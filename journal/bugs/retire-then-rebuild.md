# Retiring a site and then rebuilding the ledger dropped an acknowledged correction

**Found by** a model testing the operator's tools.

**How it showed.** Site a took its part and went down. Site x completed the correction and was retired. After a rebuild, a's part was dropped, and a complete answer lacked the event.

**Cause.** Only x and the ledger knew the outcome, and `retire-site` took x out of `cluster.yaml` at once. Retiring also dropped x's waiting corrections without hearing their other sites, one of which may have logged that they took effect.

**Fix.** The ledger names the sites that have yet to log such an outcome. Until there is none, the command fails and leaves x in `cluster.yaml`, so a rebuild hears it. The retirement itself still counts at once: refusing it would leave two dead sites each blocking the other. A waiting correction is dropped only once its other sites are heard.

**Cost.** Retiring may have to be run again. The ledger's format is 3.

**Test.** `RetireSiteTest`, `RecoveryTest.aRetiredSiteNamesThoseThatHaveYetToLogACorrectionWithIt` and `retiringASiteAfterARebuildDropsNoCorrectionUntilItsOtherSitesAreHeard`.

**Also.** If the retired site's disks and the ledger's are all lost before a has logged it, nobody knows the outcome.
