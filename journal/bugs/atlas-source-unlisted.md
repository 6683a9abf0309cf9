# ATLAS missed a source concept that the site's `concept` lacks

- **Found by** a model trying faults from public reports.
- **How it showed.** "Any condition with this source concept" left out a site with a trimmed table.
- **Cause.** The criterion looked for an event with that code, which only a listed concept gives.
- **Fix.** It tests the row's tag: [the id](atlas-recoded-concept.md), or in rows of 0.2.0 `source`.
- **Cost.** As for the ids.
- **Test.** The case `atlas-concept-ids`.
