# A correction missed a row whose reload was being saved

- **Found by** reading, and then shown by its tests.
- **How it showed.** An unloaded row was retracted once an event file's reload was compared, or a dealt reload was pledged. Both succeeded, and the row's new form was live.
- **Cause.** Only a data set's load started again for such a correction, and a pledge put off only the ids that its share names.
- **Fix.** An event file's reload starts again too. A pledge puts off all corrections of unloaded rows.
- **Cost.** That repeat, or a wait until the deal is decided.
- **Tests.** `RacingReloadTest`, `WholeDealTest.aRetractionOfAnUnloadedRowDoesNotSlipPastAPledgedReload`.
