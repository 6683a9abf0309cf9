# An export outlived its result

- **Found by** a model testing the workbench in a browser.
- **How it showed.** The old cohort's file arrived under a new count with no message, and under the same name.
- **Cause.** Its remark was part of the result that had been replaced, and the name held only the snapshot.
- **Fix.** Such a remark moves above the result and names the old count. The file's name has a digest of the query.
- **Cost.** Files have longer names.
- **Test.** `WorkbenchMishapsTest.anExportThatOutlivesItsResultSaysWhoseItIs`.
