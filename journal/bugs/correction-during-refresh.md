# A refresh undid a correction that was made while it ran

- **Found by** a model testing the core.
- **How it showed.** An OMOP row was retracted while `--replace` had it changed, and came back with exit code 0. An event that was corrected while a delta merged its patient stayed with the merged record.
- **Cause.** The log looked for corrections since the comparison only if the load changed ids.
- **Fix.** It also refuses a load if a row that it changes or moves has been corrected since, and the command sends it again (`LateCorrections`). So it does if a correction that a merge moves has been revised again.
- **What failed.** At first any corrected row that the load stored again counted, so a refresh of all versions never ended beside 20 corrections a second. One that comes again with its patient and codings is simply outranked. Then an extract that dropped its oldest rows starved likewise, so a table's row now counts only if the load has a new one of its patient and code.
- **With `--deal`** the changed row may go to another site. A stop at the site with the correction was tried and undone. The other site had saved the row by then, and since no site sees the others' new rows, any extract that dropped rows stopped half saved beside a steady feed. The sites now [agree first](../saving-a-dealt-load.md).
- **Cost.** If its data set had any correction meanwhile, adopting a load reads what the site keeps of that data set's corrected rows. Not measured.
- **Test.** `RacingLoadsTest.aCorrectionDuringARefreshOutranksIt` and those after it.
