# A revoked token still got the answer that it was waiting for

**Found by** a model reviewing who can see what.

**How it showed.** A query with `waitMs` was answered up to an hour after its token was revoked.

**Cause.** A token was checked only when its request arrived.

**Fix.** It is checked before each further attempt, and before the answer of any query that has taken 10 s. A shorter query is not checked again, so that it does not need the ledger twice.

**Cost.** If the ledger is away when a long query ends, an issued token gets `unavailable` in place of a complete answer.

**Test.** `HeldAnswersTest.aTokenThatIsRevokedWhileItWaitsGetsNoAnswer` and `norDoesOneThatIsRevokedDuringOneLongAttempt`.
