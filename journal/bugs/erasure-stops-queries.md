# After any erasure every gateway refused queries until it had copied the directory again

**Found by** a model testing the core under faults.

**How it showed.** A refused file of 20,000 new patients, in a network of 4 million, made both gateways answer 503 for 5 to 7 s.

**Cause.** A gateway's copy was tied to the directory's count of erasures, and the ledger could only tell it to start over.

**Fix.** The ledger keeps which ordinals each erasure blanked, and a gateway applies that to its copy: each such place becomes a patient whom nobody knows. The names would stay in the gateway's memory, so it then makes a new copy between its other fetches, and swaps it in when it is whole.

**Cost.** The ledger keeps about 3 bytes for each erased patient, for good. A gateway holds two copies for a while, as it did before. The store and the reply have a new field. Speed was not measured.

**Test.** `DirectoryTest.afterAnErasureAFollowerServesWithoutCopyingAgainAndThenDropsTheName` and `anErasureReachesTheListsOfEarlierHistories`.

**Also.** Serving from the unchanged old copy meanwhile looked simpler. But a mended file brings the same patients back, and the site would then have had two places for one patient.
