# A passing refusal stuck to its key

- **Found by** a model checking a record of clients' requests against the promises.
- **How it showed.** A definition was saved just after the ledger had restarted, and got 503. Every retry with its key got the same, long after other saves worked.
- **Cause.** `RecentRequests` kept every result.
- **Fix.** From format 7 it neither keeps nor gives back a refusal that invites a retry. Such a refusal has changed nothing, so the act still happens once. It costs nothing.
- **Test.** `SavedDefinitionsTest.aPassingRefusalIsNotKeptForTheRetry`.
