# A gateway did not charge a query's lists, or the text of long codes

- **Found by** a model reading the gateway's charges.
- **How it showed.** With a budget of 4 MiB, a gateway admitted a query of 300 lists that each repeat a name for 2,000 codes, and one whose codes have 250 characters. Each takes more than that. No gateway was seen to end of it.
- **Cause.** Words and expanded codes were charged at a flat rate.
- **Fix.** Each place in a list is charged once the text is parsed, for readings too. What a code has beyond 24 characters, as written or under `UNDER`, is charged before the plan is made.
- **Cost.** One more pass over a query's selectors. Not measured.
- **Test.** `HeldAnswersTest.aQueryIsChargedByItsWordsListsAndTextsBeforeItIsPlanned`.
