# `cohort` replaced a researcher's files without `--force`

- **Found by** a model testing the clients.
- **How it showed.** One export waited for a site, and another wrote the same name meanwhile. The first then replaced both files, and exited 0.
- **Cause.** The command looked for the files only before it asked.
- **Fix.** It looks again once both new files are written and synced, just before it renames them.
- **Left.** Two exports that reach that step within the same few milliseconds can still both pass. A hard link would close the gap, but fails on the shared and removable drives to which people export.
- **Cost.** None.
- **Test.** `CohortExportTest.aFileThatAppearsDuringAWaitIsNotReplacedUnasked`.
