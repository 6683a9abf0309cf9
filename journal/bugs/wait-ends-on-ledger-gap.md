# `waitMs` gave up at the first gap at the ledger

**Found by** a model reviewing the code.

**How it showed.** A site came back 8 s before the ledger, and a wait of 90 s ended after 10 s with `no_ledger`.

**Cause.** `Waiting` caught refusals, but `join()` wrapped the ledger's in a `CompletionException`.

**Fix.** The coordinator throws them as they are.

**Cost.** None.

**Test.** `HeldAnswersTest.aWaitOutlastsAGapAtTheLedger`.
