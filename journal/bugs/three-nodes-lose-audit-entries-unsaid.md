# Three ledger nodes lost audit entries without a word, and could use their numbers again

- **Found by** a model testing 0.6.0. A review had stated the second half as a limit.
- **How it showed.** The node that had the entries moved them to `set-aside/`, and the trail had no `ledger-forgot`.
- **Causes.** Only a node's mark proved a loss, and not its log. And a winner that only the sites backed was spared its review, and so the jump of the numbers, if the sites knew their floors.
- **Fix.** A node saves a `ledger-forgot` entry before it sets committed entries aside, and sends it until the ledger has it (`ForgottenEntries`). Such a winner is always reviewed.
- **Cost.** It waits longer for a slow node, so that slowness alone causes no review.
- **Left.** A node that had not yet learned that its entry was committed knows of no loss. The trail then has only `ledger-restarted`.
- **Tests.** `OneRollbackTest.theTrailSaysThatItsLastKeeperHadMoreAndUsesNoNumberAgain`, and `ElectionFloorTest.aWinnerThatOnlyTheSitesBackIsReviewedThoughTheyKnowTheirFloors`.
