# `--replace` undid corrections that were loaded under its name

- **Found by** a model testing file formats and transport.
- **How it showed.** `load --source lab corrections.csv`, and then the unchanged extract with `--replace`, brought revision 1 back.
- **Cause.** An event file's source owned its rows at any revision, and nothing said which had come as corrections.
- **Fix.** A load without `--replace` stores higher revisions and retractions under a second name, `lab*`, which `--replace` and `--instead-of` leave alone and `unload` empties. A source's first load keeps rows that correct nothing as its own.
- **Cost.** None seen. What 0.2.0 stored under the source's own name cannot be told from its extract.
- **Test.** `CorrectedRowsTest.whenLoadedUnderTheSourcesOwnName`.
- **What review found.** The first `--replace` after the upgrade undid such corrections of 0.2.0's. It now stops if it would lower a revision. `CorrectedByLastReleaseTest` shows it.
