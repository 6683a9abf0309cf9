# A late undo overruled a withdrawal, and a late withdrawal an undo

- **Found by** a model checking a record of clients' requests against the promises, and the reverse by one following its leads.
- **How it showed.** An undo timed out at a paused ledger node. The admin then withdrew the patient, with exit 0. When the node woke, complete answers listed the patient again.
- **Cause.** The ballot was taken when the node got round to the request. Nothing said when it had been sent.
- **Fix.** [Turns](../turns-of-an-admin.md), where the options and the cost are.
- **A wrong guess.** Our first design kept only the latest act of each group of patients, and let through any act that agreed with it. A third patient's withdrawal would then have opened the way for a late one past an undo. So the latest opposed turn is kept too.
- **Test.** `WithdrawnPatientsTest.aLateActGetsNoBallotOnceAnOpposedLaterOneHasItsOwn`.
