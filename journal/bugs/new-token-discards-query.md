# Replacing a dead token discards the typed query

- **Found by** a model using the page as a researcher.
- **How it showed.** Enter in the token's dialog loses the text. Only the second button keeps it.
- **Cause.** A token of another name counts as another person, so the draft is put away under the old name.
- **State.** Open. Worse bugs came first, and no fix has been tried.
- **Test.** `WorkbenchEarlierResultsTest.replacingARevokedTokenKeepsTheTypedQuery`. It is marked as expected to fail.
