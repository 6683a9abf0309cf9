# A refusal for overload spends a daily query

**Open.**

**Found by** a model testing [the clients' restored retries](overload-refusals-final.md).

**How it showed.** In an overload, 6 commands with a `counts` token spent 12 of its daily queries.

**Cause.** A query is charged when it is planned, before it queues. A refusal was always charged, and the clients now try again. Each try has a new snapshot, so it does not count as finishing the last.

**Not tried**, for lack of time: the ledger must give a query back, or charge it only on admission. The retries stay, since without them every kind of token loses answers.

**Test.** `GatewayTest.aQueryThatIsRefusedForOverloadIsNotCharged`, marked.
