# A second accepted loss broke a pinned snapshot of 0.1.0 that it did not touch

**Found by** a model testing the operator's tools.

**How it showed.** The site was missing from it for good, though it served and had those events.

**Cause.** The ledger kept only the lowest position of its losses, so it took a version for kept only after exactly one.

**Fix.** It keeps each loss's position and last snapshot, and judges a version by those that came after it.

**Cost.** A list in each stored site.

**Test.** `RecoveryTest.aVersionThatTwoLossesLeftAloneGetsTheSitesPresentNumbering`.

**Also.** Where an earlier release had accepted two losses, their positions are gone, and older versions are still not taken for kept.
