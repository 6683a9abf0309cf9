# A healthy site left a snapshot that it had served

- **Found by** a model testing 0.6.0.
- **How it showed.** While site c was in doubt, b took a new part that waited for c, and gave a complete answer and an export. Site c turned out to have been ahead of the ledger, and b was missing from that snapshot for good.
- **Cause.** The review that ended the last doubt dropped the bounds between old and new parts, and only then chose the sites that stay unknown. So every part passed for an old one. A second restart during the doubt moved the bounds, with the same effect.
- **Fix.** `LastingDoubts` goes by the bounds from before the review, and keeps a replaced bound for the snapshots from before the second restart.
- **Cost.** It holds from the ledger's format 9. Snapshots that 0.6.0 has spoiled stay so.
- **Test.** `RecoveryTest.aSiteStaysInASnapshotThatItServedBesideANewPart`. The checker's judge now fails a site that leaves such a snapshot.
