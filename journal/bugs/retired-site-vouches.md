# A retired site that stayed in `cluster.yaml` could vouch for a revoked token

- **Found by** the model that mended [the retirement of a witness](witness-of-a-revocation-retires.md), by reading. The rollback itself was not run.
- **How it would show.** Site c is added to a and b, and a token is revoked while a is down. Then c dies too. Retiring a leaves it in `cluster.yaml`, since most other sites cannot be told, and retiring c succeeds. The ledger is rolled back to before c was added, a is started and b is down. Site a is half of the network, and the token works.
- **Cause.** The quorum that lets a site leave passes over retired sites, or two dead sites of three could never leave. A ledger that forgets the retirement counts them.
- **Fix.** The retired sites that could not be told leave `cluster.yaml` together with the one that is being retired. The ledger names them in `leavesWith`, and waits for their corrections to be logged elsewhere too.
- **Cost.** A new field in that answer, which those who call the route themselves must heed.
- **Tests.** `RetireTwoSitesTest`, and `RestartedLedgerTest.aRetiredSiteThatMissedARevocationLeavesWithItsWitness`.
