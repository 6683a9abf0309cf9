# Testers' leads that nobody has settled

Each was seen once or comes from reading. None has a script.

## Loading again

- A repeated HTTP write may bring its event back once the file that corrected it is unloaded.
- A write below an extract's revision may get no hold, and go with that source. Holders at any revision may have mended it.
- A corrected birth stayed under a merged-away id. A retracted FHIR death also hid a real one two years later. A retracted open stay got a lone discharge.
- A FHIR source that was loaded under a new name before the old was unloaded lost its retractions.
- A ward outside its parent's period became a second stay when the same delta merged its patient. A stored ward was not joined again when its parent turned inpatient.
- A third data set's result joined the wrong one of two visits with one number.
- After a reload, a death with no date lay before the end of a visit that is part of an open stay and has no code of its own. A first load puts it after that end, which no stored event shows.
- After 4,096 later changes, the repeat of a plain file's load may be told that nothing was saved (`FinishedChanges.note`).

## Others

- Just after a group shrinks, an export without the ledger counts only today's replicas (`Witnessing.covered`), and may be stale. A ledger cut from four or five nodes to two was not tried.
- Writes once stopped for 8 s just after the ledger grew, and a new network of four hosts with TLS once did not serve within 60 s.
- `TagSieve` scans every series' tags for each criterion, so the library's definition 1318 can pass its minute on a crowded machine. Alone it took 7.6 s.
- On an idle machine with TLS, a restart of a site's three replicas once took 25 s to serve, and one killed replica 18 s.
- `HedgingTest.aReplicaThatAnswersPingsButLagsItsRoundIsHedged` once took 1,029 ms of its 1,000, at four runnable threads a core.
