# Every ATLAS answer said that some events came from no OMOP table

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** The note appeared on a network with nothing but OMOP.
- **Cause.** Definitions now ask for periods by their table, and the note's probe knows only the tables that have concepts.
- **Fix.** Only codes that are asked of such a table are probed.
- **Cost.** None measured.
- **Test.** The case `atlas-only-omop`.
