# Replacing a dead token discards the typed query

- **Found by** a model using the page as a researcher.
- **How it showed.** Enter in the token's dialog loses the text. Only the second button keeps it.
- **Cause.** A token of another name counts as another person, so the draft is put away under the old name.
- **Fix.** Any way of signing in keeps the query of an issued token that has stopped working, [once the page has asked](dead-tokens-query-goes-to-stranger.md). A working token's query, and a signed-on person's, are still put away under their name, since they can come back. No cost.
- **Test.** `WorkbenchEarlierResultsTest.replacingARevokedTokenKeepsTheTypedQuery`.
