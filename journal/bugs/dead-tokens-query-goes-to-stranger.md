# A dead token's query went to whoever signed in next

- **Found by** a model reading [the earlier fix](new-token-discards-query.md).
- **How it showed.** After a token was revoked, the next person in that tab got its text, and a query that was waiting ran under their name.
- **Cause.** That fix took any successor for the same person.
- **Fix.** The page asks whether the dead token was theirs, after any way of signing in. The dialog's button for keeping the query needs no question.
- **Rejected.** Guessing from the names, which [joins `lab-1` and `lab-2`](../history-across-tokens.md).
- **Cost.** One more key in replacing a token.
- **Left.** The text stays on the screen until someone signs in or out, as it must for someone who is typing. So this stops an accident, and not someone at an unattended page.
- **Test.** `WorkbenchEarlierResultsTest.theNextPersonGetsNoQueryOfARevokedToken`.
- **Changed test.** `replacingARevokedTokenKeepsTheTypedQuery` now answers the question, and asserts the same. It and a stranger had made the very same moves.
