# A late copy of a failed erasure beat an undo

- **Found by** a model testing the core.
- **How it showed.** An erasure got 503 while the site was down. The admin undid the withdrawal. A copy of the erasure then got 200, and the events were gone.
- **Cause.** The turn was checked only for the ballot, which the copy got from its first try. An erasure beats any ballot.
- **Fix.** The entry that erases is checked against its turn too.
- **Cost.** An erasure may get 409 if an undo for a patient of the same group overlaps it.
- **Test.** `LateErasureTest`.
