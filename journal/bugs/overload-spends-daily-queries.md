# A refusal for overload spent a daily query

**Found by** a model testing [the clients' restored retries](overload-refusals-final.md).

**How it showed.** In an overload, 6 commands with a `counts` token spent 12 of its daily queries.

**Cause.** A query is charged when it is planned, before it queues. Each of a client's tries has a new snapshot, so it does not count as finishing the last.

**Fix.** The gateway has the ledger give the query back, once. Other refusals can turn on patients' data, and are still paid for. Charging only on admission would have let a token draw [its ballast](memory-limit-tells-size.md) for free.

**Cost.** One more ledger command for each such refusal, which waits for it at most 100 ms. If the gateway dies just then, the query stays spent.

**Test.** `GatewayTest.aQueryThatIsRefusedForOverloadIsNotCharged`.
