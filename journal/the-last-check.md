# One check before a reply's first byte

**The problem.** Three releases each checked the token and the withdrawals after one more kind of wait: for a site, in the queue, after 10 s. Each missed the next kind. In 0.6.0 a list waited for memory after its check, and a query with no stated wait was not checked at all. The check stood where its author thought that the last wait was.

**Options.**

| Where the check stands | Why not, or why |
| --- | --- |
| After each known wait | That is what failed three times. |
| In the route, just before it calls the writer | The writer waits too: for a thread, for the cores that render members, and for a whole first pass over an OMOP table. |
| At the stream's first `write` | Jetty holds 32 KiB back, so an answer's head is written long before anything leaves. |
| **When the first bytes are about to leave** | Chosen. `HeldHead` holds up to 32 KiB, has `LastCheck` run, and only then passes them on. |

**How it cannot be forgotten.** `HttpServer` puts every route that reads behind `LastCheck`, so a new route has the token's check without asking. `ArchitectureTest` lets only `StreamedReply` at a client's stream. Whatever replies with an answer takes a `GuardedAnswer`, which only the class that adds the withdrawals to the check can make. If they have changed, nothing has left, the headers are taken back, and the query runs again on its snapshot. `LastCheckTest` walks the nodes' own lists of routes, and fails on one that it does not know.

The second counts from the request's arrival, and not from its snapshot. That is stricter, and covers the token with the same rule.

**The cost.** A query that takes over a second makes one more call to the ledger, and is refused if the ledger has gone meanwhile. That call gets at least 750 ms even past `timeoutMs`, or an incomplete answer that used all its time would often be refused.

**Wrong guesses.** I took the rule of one second for enough, but two tests showed that an answer that waited for a site had always been checked, however young. That stays. Jackson wraps what a stream throws, so a 401 in the middle of a list of recruits would have become "the body is not valid JSON"; `HeldHead` keeps the refusal itself.

**What it leaves.** A record is checked before it is kept, and afterwards only for its token. A patient who withdraws while the ledger is storing it is counted in it, as in every earlier record. Only a check inside the ledger's entry would close that.
