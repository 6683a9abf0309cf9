# A site that witnessed a revocation could retire without a successor

- **Found by** a model that mended [a related bug](retirement-shifts-the-witnesses.md), by reading.
- **How it would show.** Site c is added to a and b. A token is revoked while a is down, c is retired and leaves `cluster.yaml`, and the ledger is rolled back to before c was added. Site a is then half of the network, and vouches for the token.
- **Cause.** The two quorums meet only while the ledger or `cluster.yaml` still has each witness.
- **Fix.** While some revoked token has yet to expire, `retire-site` tells all nodes, and succeeds only once most of the remaining sites know. Until then the site is retired but stays in `cluster.yaml`.
- **Cost.** With such a token and half of the other sites down, the command must be repeated once they are up or retired.
- **What it left.** The new quorum leaves out retired sites that are still configured, and [one of those could vouch](retired-site-vouches.md).
- **Test.** `RestartedLedgerTest.aWitnessOfARevocationRetiresOnlyOnceMostOtherSitesKnowOfIt` shows the refusal. The rollback itself was not run.
