# A lost snapshot had a false certain member once the ledger had forgotten the loss

**Found by** a model testing the operator's tools.

**How it showed.** A loss was accepted, and the ledger was rebuilt from a backup made before that. A snapshot that named a lost version then had a certain member who was not in its cohort.

**Cause.** The ledger took the site's present position for the one that it had gone back to. Every earlier version then passed for kept, and was given the new history's patients.

**Fix.** The report does not say how far back the loss went, so no earlier version is taken for kept. Each keeps its own list of patients, and the replicas say whether they hold it.

**Cost.** Such a site keeps its old revisions until the snapshots from before the rebuild expire. A snapshot of 0.1.0 that needs renumbering answers incomplete.

**Since then** the site [says how far back it went](forgotten-loss-breaks-kept-pin.md), and this cost is left only for losses that 0.2.0 accepted.

**Test.** `RecoveryTest.aForgottenLossDoesNotGiveALostVersionTheNewHistorysPatients`.
