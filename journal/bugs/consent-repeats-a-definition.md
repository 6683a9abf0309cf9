# After `stop-waiting`, a definition's version could get a second text

- **Found by** a model reading the ledger's code.
- **How it showed.** In a test of the state machine: save, roll back, consent, and save another text, which was accepted.
- **Cause.** The consent also ended the wait for definitions, though the silent site may be the last witness of a version.
- **Fix.** Saves get 409 while the ledger is unwitnessed. A jump would not do, since the forgotten history may have made the same one.
- **Cost.** No definition is saved until the silent node starts, or a rebuild begins new numbers.
- **Limit.** Retiring the last witness with `--lose-withdrawals`, or emptying it, still discards what it knew.
- **Test.** `StopWaitingTest.theConsentGivesNoVersionThatTheSilentSiteMayKnowOf`.
