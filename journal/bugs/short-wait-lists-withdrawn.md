# An answer that had waited briefly listed a withdrawn patient

- **Found by** a model testing answers that wait, by reading the new check of withdrawals.
- **How it showed.** An answer waited for one site. When that was back, another was slow, and a patient withdrew during this last attempt. The complete answer listed them, while other answers already hid them.
- **Cause.** Whether a request had waited was read from its last answer, and a complete one does not show it. So only the rule for requests of over ten seconds applied.
- **Fix.** `Waiting` checks the token and the withdrawals on every way out of its loop.
- **Cost.** One more call to the ledger after a short wait.
- **What failed.** The first script had two sites, and no withdrawal is kept while one of two is away. The second awaited `withdraw`, which itself waits for the slow site.
- **Test.** `HeldAnswersTest.norDoesOneThatIsRevokedDuringTheAttemptThatEndsAShortWait`, which reaches the same check by a revocation.
