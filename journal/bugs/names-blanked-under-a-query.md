# A gateway could blank names under a query that had its snapshot already

- **Found by** a model testing [the forgetting of lost histories](pseudonyms-of-a-lost-history.md), by reading. It was then shown in a test, and so was a second form.
- **How it showed.** A query got a snapshot with a lost site. Before it got the directory, that snapshot expired, or an erasure reached the lost history. The directory then lacked patients whom the lost site knew, and the bounds go by those, so a patient could be called certain who was not. The gap is some microseconds, unless the gateway's copy lags or a part of the query waits for another gateway.
- **Cause.** The gateway's copy served any snapshot whose erasures it had passed, on the belief that a later erasure takes nothing from it. That holds only while the ledger keeps the snapshot and takes its sites for known.
- **Fix.** If the copy has blanked names since the snapshot was handed out, `DirectoryFollower` takes the directory first, and then asks the ledger for the snapshot again. If that is gone or has lost its bounds, the query gets 503, and its repeat gets 410 or no upper bound.
- **Cost.** One more call to the ledger for a query that an erasure overtakes.
- **Tests.** `DirectoryTest.aSnapshotThatWasJustHandedOutGetsNoDirectoryThatHasSinceLostItsNames`, and `anErasureTakesNothingFromASnapshotThatIsStillKept` for the other side. The false member itself was not seen on a cluster.
