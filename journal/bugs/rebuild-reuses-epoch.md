# A second rebuild with every other node down took the first one's epoch again

**Found by** a model testing the operator's tools.

**How it showed.** Versions went back in an incomplete answer, and the sites stayed `forgotten` until a third rebuild.

**Cause.** The epoch came only from the nodes that answered.

**Fix.** `rebuild-ledger` keeps the last epoch in `ledger-epoch`, in the cluster's folder, and sends it as `afterEpoch`.

**Cost.** A new file.

**Test.** `RebuildLedgerTest.aRebuildThatNoOtherNodeWitnessesStillStartsALaterEpoch`.

**Also.** If the last rebuild was run from another folder or by 0.2.0, and no node that saw it is up, nothing at hand knows its epoch. The sites then still refuse the ledger, and `status` asks for another rebuild.
