# A rebuilt ledger carried out repeated requests

- **Found by** a model checking a record of clients' requests against the promises for the undo, and one following its leads for the rest.
- **How it showed.** After `rebuild-ledger`, a repeat with its first key showed a withdrawn patient, revived a revoked token, ended a later pin, or put an old vocabulary back.
- **Cause.** Only the ledger remembered the keys.
- **Fix.** [Turns](../turns-of-an-admin.md), where the options and the cost are. A turn names its epoch, and is void in any other.
- **Cost.** Such a repeat gets 409, and not its first result, which is lost.
- **Test.** `LateActsTest.aTurnIsVoidInAnotherHistoryOrAfterARebuild`.
