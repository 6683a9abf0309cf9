# ATLAS's distinct concepts are counted by code (open)

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** One concept that two sites code differently counted as two, and two that share a code as one.
- **Cause.** Rows are matched by their concepts' ids, but the count is `CODES OF`.
- **Fix.** None was tried. The language and the summaries would need a count of a tag's distinct values.
- **Cost.** None.
- **Test.** The case `atlas-distinct-concepts`.
