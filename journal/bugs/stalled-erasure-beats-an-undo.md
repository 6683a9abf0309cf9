# An erasure that stalled overruled a later undo

- **Found by** a model that made the history checker stricter. Its judge let an unanswered erasure take effect at any time, and the model read whether the product needed that excuse.
- **How it showed.** An erasure got its ballot, and its ledger node was paused. An undo through another node got 200, and a query listed the patient. Once the node ran again, the erasure got 200 too, and the patient was gone for good: 3 of 3 on a real cluster, with the site paused for 0.6 s to hold the request at that step.
- **Cause.** A withdrawal's [turn](../turns-of-an-admin.md) is checked where it gets its ballot, since ballots order the acts from there on. But an erasure beats every ballot.
- **Fix.** The ledger refuses an erasure with 409 if a patient whom it names has a later ballot, and is not erased already. Nor is it carried on from such a patient. The rule needs a paired ballot, which only a ledger that has switched gives out, so old nodes and old logs never disagree on it. The same three tries now leave the patient listed.
- **Why it is safe.** The undo was acknowledged, so its change is in the list, with a higher ballot. If the erasure's change came first, the undo was refused. A refusal adds nothing to the list, so the merge of lists is as it was.
- **Not taken.** Refusing only where the patient is now visible would let the erasure through after an undo and another withdrawal.
- **Cost.** An erasure also gets 409 if a plain withdrawal of one of its patients overtakes it. It must then be sent again.
- **Test.** `WithdrawnPatientsTest.anErasureThatStallsWithItsBallotDoesNotOverruleALaterUndo`.
