# Testers' leads that nobody has settled

Each was seen once or comes from reading. None has a script.

## Others

- Just after a group shrinks, an export without the ledger counts only today's replicas (`Witnessing.covered`), and may be stale. A ledger cut from four or five nodes to two was not tried.
- Writes once stopped for 8 s just after the ledger grew, and a new network of four hosts with TLS once did not serve within 60 s.
- `TagSieve` scans every series' tags for each criterion, so the library's definition 1318 can pass its minute on a crowded machine. Alone it took 7.6 s.
- On an idle machine with TLS, a restart of a site's three replicas once took 25 s to serve, and one killed replica 18 s.
- `HedgingTest.aReplicaThatAnswersPingsButLagsItsRoundIsHedged` once took 1,029 ms of its 1,000, at four runnable threads a core.
