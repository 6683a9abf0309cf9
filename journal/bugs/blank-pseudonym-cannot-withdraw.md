# A blank pseudonym of 0.2.0 cannot be withdrawn

- **Found by** a model following other testers' leads.
- **How it showed.** Release 0.2.0 stored a pseudonym that is one no-break space. Answers list it, and `withdraw` refuses it.
- **Cause.** A withdrawal trims its ids by today's rule, and refuses one that is then empty.
- **State.** Open. No fix has been tried.
- **Test.** `OperatorsMishapsTest.aPseudonymThatIsOnlyANoBreakSpaceCanBeWithdrawn`, which shows the refusal without the old data. It is marked as expected to fail.
