# Testers' leads that nobody has settled

Each was seen once or comes from reading. None has a script.

- Writes once stopped for 8 s just after the ledger grew. Five runs without faults had no gap over 0.2 s. With a ledger node down they [wait for a fourth seat](../bugs/added-nodes-stop-the-group.md), and a change of leader then [looked like a restart](../bugs/two-groups-grow-at-once.md). Either fits, but neither was shown to be the cause.
- A new network of four hosts with TLS once did not serve within 60 s. One of three hosts took 24 s on a crowded machine.
- `TagSieve` scans every series' tags for each criterion, so the library's definition 1318 can pass its minute on a crowded machine. Alone it took 7.6 s.
- On an idle machine with TLS, a restart of a site's three replicas once took 25 s to serve, and one killed replica 18 s. Four runs of each, on a crowded machine, took 12 to 15 s and 7 to 8 s, two thirds of it before the ports opened. A node may also [warm up](../bugs/cold-node-serves.md) for 10 s, while it already votes and takes writes.
- While eight large loads ran at a replica of 512 MB, writes of 50,000 events got 503, once for two minutes on end. Small writes and queries went on.
