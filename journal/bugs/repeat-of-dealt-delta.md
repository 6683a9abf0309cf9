# The repeat of a dealt delta left a failed site's dates alone unmoved

- **Found by** reading the code, and shown by its test.
- **How it showed.** One site failed to save its share, and the command exited with an error. The repeat exited 0, but that site's stored dates alone did not follow the events that the others had saved.
- **Cause.** The sites tell each other only of the dates that gain or lose events, and at the others nothing is new any more.
- **Fix.** Each site counts the dealt loads of a source that moved a stored date at any site, and reports that count in the check. One that is behind stops the load and names `--replace` (`MissedDeals`). The repeat of a delta that moved nothing still loads.
- **Rejected.** Reporting repeated events as new would miss deletions, and make a whole reload stop for too many days. Keeping the sites' reports with the command would put patients' dates on its disk. A count for each site would stop less often, but miss a date that follows one which a third site moves.
- **Cost.** After such a failure the source needs a whole extract, or `--yes`, even if the dates that moved were another site's. So does a site whose share was unloaded and then loaded without `--deal`.
- **Test.** `RowsInTwoLoadsTest.theRepeatOfADealtDeltaStopsIfItMovedDatesForWhatOthersHaveSaved`. The marked test that it replaces stood in for the failure with a load at one site, which no count shows. This one refuses a site's request.
