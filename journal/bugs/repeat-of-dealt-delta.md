# The repeat of a dealt delta leaves a failed site's dates alone unmoved

**Open.**

- **Found by** reading the code, and shown by its test.
- **How it shows.** One site fails to save its share, and the command exits with an error. The repeat exits 0, but that site's stored dates alone do not follow the events that the others saved the first time. They stay on their dates until `--replace`.
- **Cause.** The sites tell each other only of the dates that gain or lose events, and at the others nothing is new any more.
- **Considered, and not built.** Reporting repeated events as new would miss deletions, and make a whole reload stop for too many days. Keeping the sites' reports with the command would put patients' dates on its disk. Saving the dependent site first fails where two depend on each other. What would work is for each site to keep its last report until all have saved, which needs a new step and format.
- **Test.** `RowsInTwoLoadsTest.theRepeatOfADealtDeltaMovesDatesForWhatOthersHaveSaved`, marked as a known bug.
