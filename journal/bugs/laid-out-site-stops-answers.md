# A site that was only laid out made every answer incomplete after the ledger restarted

**Found by** a model testing the operator's tools.

**How it showed.** It had never been added and had no event, and was named missing until its machines started.

**Cause.** A restarted ledger doubts every site in `cluster.yaml`, in case it has forgotten an `add-site`, and only the site itself could end that.

**Tried, and undone.** `add-site` was witnessed as a revocation is, and a site that the ledger did not know was dropped once enough witnesses had answered. That gave a [false member](rolled-back-gateways-vouch.md) after a rollback. It also refused `add-site` while the only other site was down, which 0.2.0 allows. Without a quorum for `add-site`, only the site can show that it was never added. So the bug stays.

**Test.** `RecoveryTest.onlyASiteItselfCanShowThatItsAddingWasNotForgotten` guards against the false member.
