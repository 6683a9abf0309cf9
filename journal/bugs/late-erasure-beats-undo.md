# A late copy of a failed erasure beat an undo

- **Found by** a model testing the core.
- **How it showed.** An erasure got 503 while the site was down. The admin undid the withdrawal. A copy of the erasure then got 200, and the events were gone.
- **Cause.** The turn was checked only for the ballot, which the copy got from its first try. An erasure beats any ballot.
- **Fix.** The entry that erases is checked against its turn too.
- **Cost.** An erasure may get 409 if an undo for a patient of the same group overlaps it.
- **Test.** `LateErasureTest`.

## An erasure with no turn

- **Found by** a model that made the history checker stricter, and read whether the product needed the judge's excuse for unanswered erasures.
- **How it showed.** The erasure got its ballot, and its ledger node was paused. An undo through another node got 200, and a query listed the patient. Once the node ran again, the patient was erased.
- **Cause.** With no turn, each of its two entries counted from its own commit, and not from the request's arrival.
- **Fix.** The node takes a turn for it as it arrives, which costs one ledger entry.
- **What failed.** Refusing an erasure whose patient has a later ballot also ended this, but refused one that a plain withdrawal had overtaken. We took that out again.
- **Test.** `StalledErasureTest`.
