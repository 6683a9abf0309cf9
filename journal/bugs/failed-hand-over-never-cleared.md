# A hand-over that failed at once could block all writes

- **Found by** a model reading Ratis's source beside ours.
- **How it showed.** It was not seen on a cluster.
- **Cause.** If the call to the successor has failed by the time `TransferLeadership.start` looks, Ratis sets no timeout and never clears the hand-over.
- **Fix.** The transport answers such a call with a refusal and never throws, so the timeout is always set.
- **Cost.** Writes wait for that timeout, 1.2 s, or 3.6 s over a slow link.
- **Test.** `FollowerTest.aCallToAnAbsentSuccessorDoesNotThrowIntoRatis`. The race inside Ratis is not forced.
