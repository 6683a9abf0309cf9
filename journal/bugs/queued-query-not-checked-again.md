# A query with no stated wait served a revoked token after seconds in the queue

- **Found by** a model testing 0.6.0.
- **How it showed.** Answers that had been queued for up to 8.7 s listed a withdrawn patient, and went to a revoked token.
- **Cause.** Under 10 s, only a query that had said it would wait was checked again. No other route ever was.
- **Fix.** [One check before the first byte](../the-last-check.md), on every route that reads.
- **Cost.** One more call to the ledger for a query of over a second.
- **Test.** `LastCheckTest.noRouteThatReadsAnswersATokenThatWasRevokedWhileItWaited`.
