# A returning site voided a pin over other sites

- **Found by** a model testing the operator's tools.
- **How it showed.** After a rebuild with site c down, an answer over a and b was complete, and was pinned. It got 410 as soon as c was back.
- **Cause.** A snapshot that lacks a site can never be finished, so it expired once a newer one had them all. That rule is older than the request's `sites`.
- **Fix.** It holds only if the request includes a site that the snapshot lacks. The audit entry of a query or export already names its sites, so no message changes. The other sites' versions are those that gave the first answer, and any whose correction waited on c is marked as lacking too. It costs nothing.
- **Test.** `RecoveryTest.aSnapshotThatLacksASiteStillServesTheOthersOnceItIsBack`.
