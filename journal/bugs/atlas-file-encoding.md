# An ATLAS file from Windows was refused, with no remedy

- **Found by** a model trying faults from public reports.
- **How it showed.** "is not UTF-8 text", for a degree sign in a name.
- **Cause.** Only `load` had `--encoding`.
- **Fix.** Every command that reads a query or a definition has it, and the error names it.
- **Cost.** None.
- **Test.** The case `atlas-odd-rows`.
