# Deleting a silent replica from `cluster.yaml` ended the wait for it

- **Found by** a model testing the ledger's fixes.
- **How it showed.** The ledger and one replica went back in a power cut, a second had lagged, and the silent third was deleted from the file. Complete answers lacked its write and listed a withdrawn patient, also after its return.
- **Cause.** An election took [every replica](../hearing-every-replica.md) to mean the configured ones.
- **Fix.** It must also hear every seat. Without a leader the seats do not change, and the ledger confirms no site.
- **Cost.** A replica that is removed or renamed while the whole network is stopped must be put back first, empty if need be. `status` says so.
- **Test.** `GrowingGroupsTest.removingASilentReplicaEndsNoWaitAfterAFullStop`.
