# Pauses during an election passed for a restart

- **Found by** a model studying the ledger's waits.
- **How it showed.** With two of three sites down, a voter was paused again and again during an election. The ledger then refused issued tokens and gave no bounds, though no node had restarted. It took 6 of 20 tries.
- **Cause.** An election's winner asks the others whether they have kept running, and took 700 ms of silence for a no.
- **Fix.** The winner still answers nothing after such silence. But it asks again until a majority has replied, and only then logs a restart. Nothing is trusted that was not before: a break still ends only by an unbroken majority, or by a review.
- **Not taken.** Asking in a loop within the election's check would block the replica's supervisor while it is cut off. Awaiting all nodes would hang on a dead one.
- **What failed.** A test that slowed the link between the voters to 720 ms got no election at all.
- **Test.** `RestartedLedgerTest.aSlowVoterIsNotTakenForARestartedOne`.
