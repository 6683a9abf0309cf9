# A wait that ran out listed patients who had withdrawn meanwhile

- **Found by** a model reviewing the design.
- **How it showed.** With a site down, a query with `waitMs` returned ten certain members 25 s after three of them had withdrawn.
- **Cause.** No attempt is made while a site stays down, so the first attempt's answer was sent. Only the token was checked again.
- **Fix.** `Waiting.madeFinal` is the last step of every answer. One that has waited, or has run for over 10 s, asks the ledger who is hidden. If that has changed, it is worked out again within what is left of its time.
- **Cost.** One call to the ledger for such an answer. If the ledger is away when a wait runs out, the answer used to give its bounds, and is now refused. The refusal names the snapshot.
- **What failed.** The first test went through `query --wait`, and passed without any fix. It needs plain HTTP. We also wrote a form that gave no bounds in place of the refusal, and dropped it, since the history checker rightly demands bounds of an incomplete answer.
- **Tests.** `WithdrawnWhileWaitingTest`, and `HeldAnswersTest.aWaitThatRunsOutWithoutTheLedgerGivesNoBounds`.
