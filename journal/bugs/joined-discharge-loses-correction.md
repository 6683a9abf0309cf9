# Parting or joining stays undid the correction of a discharge

- **Found by** a model testing the fixes to the readers. The joining was then shown by a test.
- **How it showed.** Two overlapping Encounters were one stay, whose discharge was retracted. A version that parted them exited 0, brought that discharge back, and left out the first stay's own. So did the upgrade's reload, where 0.2.0 had joined them by a wrong end.
- **Cause.** A joined stay's discharge has the id of its first Encounter, whichever gave its time.
- **Fix.** The load stops and names the correction if a joined stay with a corrected discharge now ends on an earlier date, or if that Encounter joins another's stay (`JoinedDischarges`).
- **Rejected.** Moving the correction to the other Encounter. It may lie at another site, and a retraction of 0.2.0 does not say what it was.
- **Cost.** It also stops if such a stay only got an earlier end. After `--yes` the corrections stay with their ids, so the user must correct those discharges again.
- **Test.** `ChangedLaterTest.partingAStayWhoseDischargeWasRetractedStops` and the one after it.
