# The audit entry rides the snapshot barrier

**Problem.** No answer may leave before its audit entry is durable, every site must be able to read what was asked of it, and the query's latency must not pay for either.

**Options.** Only the last was built.

- *A file on each gateway.* It is lost with the gateway's disk, and a site would have to ask every gateway.
- *A file at each site.* It is the only trail that a dishonest gateway cannot avoid. But it is an fsync at 60 sites for each query, and sites get a plan, not the text or the asker.
- *A ledger write beside the query.* It hides the wait, but doubles the ledger entries that a query costs, and sites are asked before anything is recorded.
- *The barrier.* Every query already commits one ledger command to get its snapshot. The entry goes into that command, and the ledger adds the snapshot's id and sites.

**Repeats.** The ledger client resends freely, which was harmless for a barrier. With an entry in it, a resend would record a second snapshot that the query never used.
The ledger's way to apply a command once keeps the result for up to two days, and here the result is a whole snapshot of 60 sites. So for barriers it keeps only the id, and looks the snapshot up again.

**Cost.** The state machine alone, with 60 sites, texts of 300 characters and four runs of 20,000 barriers each way, on a shared 32-core machine at a load average near 40:

| | Microseconds a barrier |
| --- | --- |
| Without an entry | 5 to 8 |
| With one, including making it | 37 to 46 |

The store grew by 179 bytes a query after compression, counting the remembered ids. Every entry named the same snapshot, and the texts were random lists of codes.
At 20,000 queries an hour that is 31 GB a year. The effect on a whole query's latency was not measured apart.

**What it gives up.** The entry is written before the query runs, so it cannot hold the outcome. And it trusts the gateway: see the [threat model](../docs/threat-model.md).

**Left behind.** The ledger had a general store of records, made in advance for tokens and audit. Neither used it: the trail needs reading backwards and a check of who may
write which entry, and tokens need names that are never reused. It also let any site append to the ledger's disk without limit, so it was removed.
