# After `retire-site` and a rollback, a revoked token worked

**Found by** a model testing the operator's tools, and in its second form by reading.

**How it showed.** Of sites a, b and c, a and b knew of a revocation. Site a was retired, and the ledger was rolled back. Site c alone was half of `cluster.yaml`, and vouched for the tokens.

**Cause.** The revocation and the restarted ledger counted different sets of sites, so their quorums need not meet.

**Fix.** A restarted ledger also counts the sites that it knows and has not retired. A revocation also needs most of the configured sites with the retired ones, since a ledger that forgets the retirement counts those.

**Cost.** A site that has left only one of the ledger and `cluster.yaml` counts as one that is down.

**Tests.** `RestartedLedgerTest.aSiteThatLeftTheConfigurationStillCountsUntilTheLedgerKnowsThatItRetired` and `aRetiredSiteThatIsStillConfiguredCountsAgainstARevocation`.

**Two sites, one down.** `token revoke` gets 503 there, though the token is refused from then on. If a alone could witness it, a restarted ledger that hears only b could not tell a rollback from a plain restart, and would have to refuse every issued token while a is down. One of the two must wait, and the revocation is the rarer and loses nothing by it. So the script that first showed the rollback cannot be set up with two sites. With a third, the revocation succeeds, and after the rollback the site that missed it refuses the token.
