# A mistyped pseudonym counted as withdrawn

- **Found by** a model reading the manual's limits.
- **How it showed.** "Withdrew 1 patient" hid nobody.
- **Cause.** The ledger never looked a name up.
- **Fix.** It searches its directory and the merges. The reply has `unknown`, and the command counts and lists those apart. They are still recorded.
- **Cost.** An unknown name takes one pass over all names, which was not measured. One that was erased earlier counts as known.
- **Test.** `WithdrawnMergesTest.unknownPseudonymsAreCountedApartAndStillRecorded`.
