# After two restores, a parted merge hid a stranger at every withdrawal

- **Found by** a model testing the fix in [restore-revives-mistaken-merge.md](restore-revives-mistaken-merge.md).
- **How it showed.** A merge, a backup, a parting, two restores, and the parting again. A withdrawal of the survivor hid the other person.
- **Cause.** The second loss filed the merge as lost. A merge that a restore has brought back regained no lost one, not even itself, so it stayed.
- **Fix.** A merge that the site has is not lost.
- **Rejected.** Not filing it as lost. It may have been made again, and a restore of an older backup would then drop a true link.
- **Cost.** None.
- **Test.** `RestoredPartingsTest.aPartingAfterTwoRestoresLeavesNoLink`.
