# Dates alone beside times got no note in exits, eras and LAST

- **Found by** a model running studies from start to finish.
- **How it showed.** `THE NEXT`, `JOINED WITHIN` and `(LAST x) < 7` turned on the order within a day, and `notes` was empty.
- **Cause.** `Sensitivity` marked only sequences and counts as comparing times.
- **Fix.** Periods, `FIRST`, `LAST` and a step's own length are marked too. The walk now switches over every guard, so a new one does not compile until it is decided.
- **Cost.** Such queries ask each site three more probes.
- **Test.** `DataChecksTest.notesAdviseByDayInExitsErasAndPicks`.
