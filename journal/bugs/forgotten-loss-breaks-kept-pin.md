# A loss that the ledger had forgotten broke a pin that it did not touch

**Found by** a model testing the fix for [a false member](forgotten-loss-false-member.md). Only the find's name was kept, so this is a reconstruction.

**How it showed.** A snapshot was pinned, a later write was lost, and the ledger was rebuilt from a backup made before `accept-loss`. Then a large load with one of the lost patients was refused. The pin answered incomplete for good.

**Cause.** That fix took a forgotten loss for a total one. Once an erasure reaches a lost history, its versions count as unknown, and so the pin's did too.

**Fix.** The ledger tells the site how far back each loss went, and the site logs that with its enrolment. A rebuilt ledger takes the positions from the report.

**Two more doors to the false member.** Both were found by reading.

- Restoring a longer backup of a history that had been given up made the versions of its successor pass for kept. Such a loss now goes back to where the two parted.
- `accept-loss` at a rebuilt ledger, before the site had reported, accepted the forgotten loss again at the site's present position. It now says that the loss was accepted already.

**Cost.** A number for each loss in every standing. A loss that 0.2.0 accepted has none, and still counts as total once it is forgotten.

**Wrong guesses.** The pin survives the rebuild alone, and a small refused load, which numbers nobody.

**Tests.** `RecoveryTest.aForgottenLossLeavesAnEarlierSnapshotWholeWhenAnErasureFollows` and `restoringAHistoryThatWasGivenUpLosesAllOfTheOneThatReplacedIt`, and `LedgerServiceTest.aLossThatOnlyTheSiteRemembersIsNotAcceptedAgainAtItsPresentPosition`.
