# A last slash made a withdrawal hit another correction

**Found by** a model testing the core under faults.

**How it showed.** `DELETE /v1/corrections/c11/` got 200 and withdrew `c11`, and `c11/` then took effect.

**Cause.** The router drops a last slash.

**Fix.** Such a path gets 400, since it may mean either.

**Cost.** None.

**Test.** `WritePathTest.anUnescapedLastSlashWithdrawsNoOtherCorrection`.
