# Another token saw the last one's work

- **Found by** a model testing the workbench in a browser.
- **How it showed.** After a change of token, a `counts` token saw the earlier user's exact count under an export, and their query. A revoked token's result stayed on screen.
- **Cause.** Only Sign out loaded a new page. A change of token cleared the parts that someone had thought of.
- **Fix.** A token of another name leaves by the same way as Sign out, so nothing needs listing. A token that stops working loses its results and history at once, and keeps its text.
- **Cost.** Names are never reused, so a person with a renewed token looks like a stranger. The dialog has a second button that keeps the query. Keeping it by default was the leak.
- **Test.** `WorkbenchMisleadingTest`.
