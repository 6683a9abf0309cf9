# A retired node's certificate stayed valid

- **Found by** a model reading the code.
- **How it showed.** Nodes refused its calls, but an HTTP client would still have trusted it for its host's address, and `bundle --revoke` could not name it.
- **Cause.** Only certificates that had been replaced could be revoked.
- **Fix.** Every `bundle` revokes those of nodes that have left `cluster.yaml`. A moved node's old one goes by `--revoke`, which the runbook now lists: revoking it at once would cut off a host that only changed its address.
- **Cost.** A node that is put back gets a new certificate, and needs its new bundle.
- **Test.** `ManyHostsTest.aSiteIsAddedOnOldAndNewMachinesAndRetiredWhileTrafficGoesOn`.
