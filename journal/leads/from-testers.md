# Testers' leads that nobody has settled

Each was seen once or twice, or comes from reading. None has a script.

- Writes once stopped for 8 s just after the ledger grew. Five runs without faults had no gap over 0.2 s. With a ledger node down they [wait for a fourth seat](../bugs/added-nodes-stop-the-group.md), and a change of leader then [looked like a restart](../bugs/two-groups-grow-at-once.md). Either fits, but neither was shown to be the cause.
- A new network of four hosts with TLS once did not serve within 60 s. One of three hosts took 24 s on a crowded machine.
- `TagSieve` scans every series' tags for each criterion, so the library's definition 1318 can pass its minute on a crowded machine. Alone it took 7.6 s.
- On an idle machine with TLS, a restart of a site's three replicas once took 25 s to serve, and one killed replica 18 s. Four runs of each, on a crowded machine, took 12 to 15 s and 7 to 8 s, two thirds of it before the ports opened. A node may also [warm up](../bugs/cold-node-serves.md) for 10 s, while it already votes and takes writes.
- While eight large loads ran at a replica of 512 MB, writes of 50,000 events got 503, once for two minutes on end. Small writes and queries went on.
- With default JVM settings, at load averages near 100 on 32 cores, restarted replicas took 57 to 70 s to serve, three times. Once a whole site refused nearly every write for over 40 s. It never showed with `-XX:TieredStopAtLevel=1` and no warm-up.
- A leader of five that could not be called for 2 to 7 s logged no hand-over, three times. If the followers cannot call each other either, it tries every 15 s, and writes stall for 1.4 to 3.3 s each time.
- While a full gateway copies its directory anew, a waiting query can use its whole 9 s before it is refused.
- Random patients loaded in three parts differ from one load for 0 to 8 of 1,500. Not every one was shown to be [the known bug](../bugs/delta-misses-some-wards.md), and MEDS was not run again after its fixes.
- After 0.2.0, a reload without the `--replace` that the changelog asks for differed from a first load for 9 of 600 patients, and 1 of 300. Those that were read kept dates that 0.2.0 had moved, or had not.
- Six undated OMOP deaths appeared after `--instead-of legacy` for patients whose old events had all been retracted, probably because 0.1.0 never stored them.
- Small first loads took over 150 s beside a stream of other sources' first loads, on a crowded machine.
