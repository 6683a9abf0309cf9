# A late request rebuilt the ledger again

- **Found by** a model reading the ledger.
- **How it showed.** By reading: a rebuild that had timed out could land after another, and void the tokens that were made since.
- **Cause.** A rebuild took no turn. Its request id also depended on which sites answered, so a repeat could pass for a new request.
- **Fix.** [It takes a turn from the leader](../after-a-second-rebuild.md), and its id is fixed.
- **Cost.** One more route. A request with no turn still counts from when it arrives.
- **Test.** `LateActsTest.aRebuildVoidsNeitherALaterTokenNorALaterEpoch`.
