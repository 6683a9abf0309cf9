# A site does not log a loss that the ledger could not measure

- **Found by** a model testing the ledger's changes, with a series of restores and rebuilds.
- **How it showed.** A site and the ledger were lost. The ledger was rebuilt with no backup, the site was restored from an old one, and its loss was accepted. After some new writes, the ledger was rebuilt again, from its backup. `status` then said that the intact site had lost data. After a second `accept-loss`, a pin of the lost writes listed a certain member whom its exact cohort had excluded, and said `canBeFinished`.
- **Cause.** If the restored site holds the ledger's floor, `LedgerState.acceptLoss` counts no loss, so the site's log does not say where its history forked. The second `accept-loss` takes the site's present position for that point. The pin's position is lower, so it passes for kept, and `Site.renumbered` gives it the new history's patients.
- **Fix.** [Each accepted restore counts as a loss](../after-a-second-rebuild.md), which the site logs. `accept-loss` compares the site's losses with the ledger's.
- **Cost.** Such a site reports all its names again, and `lossesAccepted` rises though its backup may have been whole.
- **What failed.** Taking every last loss at its deepest marked a kept snapshot as lost in `ReportsTest`. A depth now counts only if the site's log told it.
- **Test.** `AcceptedRestoreTest`.
