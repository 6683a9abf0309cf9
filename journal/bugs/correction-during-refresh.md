# A refresh undid a correction that was made while it ran

- **Found by** a model testing the core.
- **How it showed.** An OMOP row was retracted while `--replace` had it changed, and came back with exit code 0. An event that was corrected while a delta merged its patient stayed with the merged record.
- **Cause.** The log looked for corrections since the comparison only if the load changed ids.
- **Fix.** It also refuses a load if any row that it removes or moves has been corrected since, and the command sends it again (`StagedLoads.removesCorrected`). Corrections of other rows hold no load up.
- **Cost.** If its data set had any correction meanwhile, adopting a load reads what the site keeps of that data set's corrected rows. Not measured.
- **Test.** `RacingLoadsTest.aCorrectionDuringARefreshOutranksIt`.
