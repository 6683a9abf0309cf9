# After the ledger restarted, a site that was a second away stayed missing

**Found by** a model testing which answers are due.

**How it showed.** The site took no write and was named missing for as long as was waited, with every node up.

**Cause.** Each review gave a site 700 ms and dropped a later reply. So did an election with a ledger node down, and a rebuild's search for the highest epoch.

**Fix.** A review still waits 700 ms, but the call stays open for 10 s and its answer counts in a later review (`Testimonies`). The other two give the nodes that they need 3 s.

**Cost.** An election that needs a silent site asks again every 3.7 s, not 0.7 s.

**Test.** `RestartedLedgerTest.aSiteThatIsASecondAwayIsHeard`.

**Also.** The test cluster's wait for all sites to be confirmed read a field that does not exist, and so never waited. It now does.
