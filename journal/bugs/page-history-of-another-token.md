# History showed a `counts` token another person's exact counts

- **Found by** a model testing the workbench in a browser.
- **How it showed.** After a revocation, an expiry, or a change from `ada` to `ada-2`, the next token had the last one's History, with an exact count of 5.
- **Cause.** The page [guessed the person](../history-across-tokens.md) from token names and from the order of signing in, and never looked at the role.
- **Fix.** History and drafts belong to one token's name. Exact counts that 0.2.0 copied are dropped when a token without `members` signs in.
- **Cost.** A renewed token starts with no History, and a draft that `bob-2` put away is not given to `bob-3`.
- **Test.** `WorkbenchTest.aRevokedTokenIsNoticedAndNoOtherTokenSeesItsHistory`, which replaces a test of the sharing.

Keeping the guess and hiding only the counts would still have shown one person another's queries.
