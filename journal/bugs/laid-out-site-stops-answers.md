# A site that was only laid out made every answer incomplete after the ledger restarted

**Found by** a model testing the operator's tools.

**How it showed.** It had never been added and had no event, and was named missing until its machines started.

**Cause.** A restarted ledger doubts every site in `cluster.yaml`, in case it has forgotten an `add-site`, and only the site itself could end that.

**Fix.** `add-site` is now witnessed as a revocation is. Once most sites and gateways have answered and none knows more than the ledger, a site that it does not know was never added.

**Cost.** `add-site` fails while more than half of all sites and gateways are down, and waits up to 3 s for silent ones.

**Test.** `RecoveryTest.aSiteThatWasNeverAddedIsNotMissingOnceEnoughWitnessesHaveAnswered`.
