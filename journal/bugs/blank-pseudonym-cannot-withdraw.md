# A blank pseudonym of 0.2.0 cannot be withdrawn

- **Found by** a model following other testers' leads.
- **How it showed.** Release 0.2.0 stored a pseudonym that is one no-break space. Answers list it, and `withdraw` refuses it.
- **Cause.** A withdrawal trims its ids by today's rule, and refuses one that is then empty.
- **Fix.** Only a pseudonym of plain white space is refused. One of no-break spaces is recorded under the empty spelling, by which hiding and erasing look it up already.
- **What was weighed.** In a file it stays an empty line, or a stray one could erase a stranger. It must be an argument.
- **Test.** `OperatorsMishapsTest.aPseudonymThatIsOnlyANoBreakSpaceCanBeWithdrawn`.
