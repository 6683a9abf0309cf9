# A delta's dates alone ignored the stored events

- **Found by** a model testing the clients and loaders, and one reviewing the fixes.
- **How it showed.** A diagnosis with a date alone lay before its stay, which an earlier load had. A death with no date lay before a stored result of its date, and one with a date alone did not move back when its last event did.
- **Cause.** The command orders dates alone by the load's own rows, and the site only moved deaths, and only on.
- **Fix.** The site holds a delta's new events back, reads the stored ones of the nearby dates, and runs the command's own rules over both (`DateMoves`, `PlacedEvents`). A death is placed afresh when an event that it followed goes.
- **Cost.** A delta reads its patients' stored rows once more, and waits on disk. Not measured.
- **Test.** `FhirRefreshTest.datesAloneEndAsInOneLoadWhicheverPartComesFirst`, `aDeathWithNoDateFollowsAStoredEventOfItsOwnLastDate` and `aDeathMovesBackWithTheEventThatItFollowed`; `RefreshModelTest`.
- **What was rejected.** Placing every date afresh, since a ward with no code and a retracted event leave nothing stored, and right places would be lost.
- **What the model found later.** It had allowed a diagnosis to stay where a deleted visit put it, and seed 7125 showed a death with no date staying late with it. A date alone that lies within seconds of an event that goes is now placed afresh, at every site (`PlacedEvents.released`), and the model allows no such difference. `dealtDatesAloneEndAsInOneLoadWhicheverPartComesFirst` ends by removing a part.
- **And seed 8029** showed one that stayed late when the same delta also gave it another patient. Such dates are placed afresh too (`aDateAloneMovesBackThoughItsPatientIsMergedMeanwhile`).
