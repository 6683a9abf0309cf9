# Gateways that were rolled back with the ledger vouched for it

**Found by** a model testing the fix for [revoked tokens](revoked-token-after-rollback.md).

**How it showed.** The hubs, with the ledger and two gateways, came back from an older copy. With the one site that had been down, they made a majority of witnesses. An added site was dropped from snapshots, which gave a false member, and a revoked token worked.

**Cause.** That fix counted gateways as witnesses, though they share machines with the ledger.

**Fix.** Only sites count. A revocation is acknowledged once most of the network's sites know of it, and a restarted ledger needs half of those in `cluster.yaml`. A configured site that the ledger does not know stays missing until it answers, as in 0.2.0. A gateway can still show that the ledger has forgotten something.

**Cost.** In a network of two sites, `token revoke` gets 503 while one is down, though the token is refused from then on. After the ledger restarts, issued tokens wait for half of the sites, laid-out ones included, however many gateways are up.

**Test.** `RestartedLedgerTest`, two of whose tests stated the old rule and were replaced. `mostSitesMustKnowOfARevocationAndHalfVouchForTheTokens` fails without the fix. The one with a rollback has a single gateway, and passes either way. `RecoveryTest.onlyASiteItselfCanShowThatItsAddingWasNotForgotten`.

**Also.** A retirement [changed who is counted](retirement-shifts-the-witnesses.md).
