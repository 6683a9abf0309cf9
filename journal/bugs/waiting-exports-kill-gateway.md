# Exports that waited for a missing site ended the gateway

**Found by** a model testing crashes, limits and access.

**How it showed.** With one site down, the 24th export of 500,000 patients with `waitMs` ended a gateway of 1 GB, whose budget stood at zero.

**Cause.** The wait held the incomplete answer with all its certain members, which were charged only after it.

**Fix.** An incomplete answer drops its members unless an admin asked to see them, and is then charged for them. All attempts use the request's one account, which is left with what the last answer holds.

**Cost.** None.

**Test.** `HeldAnswersTest.theCertainMembersOfAWaitingAdminAreCharged` and `thoseOfAnotherTokenAreLetGo`.
