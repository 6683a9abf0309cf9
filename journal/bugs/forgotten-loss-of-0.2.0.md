# A forgotten loss of 0.2.0 can break a snapshot of 0.1.0 that it did not touch (open)

- **Found by** the model that mended [the same for this release's losses](forgotten-loss-breaks-kept-pin.md), by reading.
- **How it shows.** Release 0.2.0 accepted a loss, and the ledger is later rebuilt from a backup made before that. Older snapshots keep the ledger's first numbering of the site's patients. If 0.1.0 once refused a load there, that is not the site's numbering, and the site is missing from those snapshots for good. No answer is wrong.
- **Cause.** Only the ledger knew how far back such a loss went, so once it forgets, the loss counts as total.
- **Why it stays.** Taking the version for kept gives [a false member](forgotten-loss-false-member.md) if it was lost. A replica could say whether it holds each old version's mark, but that takes a new exchange in the rebuild, and none was tried. A backup of the ledger from after the loss avoids it, and the upgrade's steps ask for one.
- **Test.** `RecoveryTest.aForgottenLossOfTheLastReleaseLeavesAnEarlierSnapshotWhole` is expected to fail. It shows the numbering, not the missing site.
