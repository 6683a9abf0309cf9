# A large write could wait 41 s for its refusal

**Found by** the model that gave [large writes more time](largest-write-never-acknowledged.md), which recorded it as a cost.

**How it showed.** Without a majority of the ledger, or if the site lost its own during the write, the 503 came only at the end of the longer limit.

**Cause.** One deadline covered both the work and the wait for a majority.

**Fix.** A large write is refused once its site has had no leader for 6 s; with 7 s, a real cluster took 9.5 s in all. It hears the ledger before it is logged, and gives the ledger the usual 9 s afterwards.

That left a ledger which is lost while the write is being logged: its 9 s began only when the logging ended. The request's thread now asks the ledger every 0.4 s while another logs (`LedgerWatch`), and refuses after 9 s of silence. The logging cannot be called off, so it keeps the write's memory charged until it ends.

**Cost.** One call to the ledger for each write of 2 MiB or more. It also gets a thread, and a call for each 0.4 s that it takes.

**Tests.** `FailureTest.aLargeWriteIsRefusedInTimeWithoutTheLedger`, `andIfTheLedgerIsLostWhileItIsBeingLogged` and `aCommandWithAFarDeadlineIsRefusedSoonAfterTheMajorityIsLost`.

On a real cluster a write of 100,000 events was refused after 7.7 s without the ledger, and 9.5 s after a loss during its logging.
