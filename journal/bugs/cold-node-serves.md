# A node said that it served while it was cold

**Found by** the fault checker (seeds 1101, 1150 and 1152), and traced by a model reviewing the code.

**How it showed.** The queries that had waited for a restarted node all met it together, and ran out of time.

**Cause.** A replica said that it served once its log was replayed, and a gateway once it had the directory. Nothing had run the code of queries. In a new process 52 small calls took 640 ms the first time, 83 ms the second and about 50 ms from the fourth.

**Fix.** After its ports open, a process runs nine queries four times over two stores of invented patients (`cli.warmup`). A replica replays their calls, and a gateway takes them from body to answer. Until that ends, or for 10 s at most, it is `starting`, fails `/ready` and answers pings with "not serving", and a gateway refuses queries at once. The rules for a node that is down do the rest. Votes and writes do not wait for it. It reads no stored event and calls no other node, so the ranks of the site's own patients are still built by its first query.

**Rules that went.** The gateway's loading of its parser; the two on returning sites had [gone before](busy-site-named-missing.md). The review also named `fallbackPriority`. It stays, since it is for the backlog behind a hung site, which is warm.

**Gain and cost.** Two sites of three replicas, a ledger node and two gateways, all restarted together on 8 cores of a machine at a load of 32 to 46. Each figure is one run, with eight laps.

| | Before | After |
| --- | --- | --- |
| With the plain compiler alone, as in the fault checker: `up` | 7.4 s, 31 core-seconds | 13.1 and 13.0 s, 68 |
| The first 60 queries: core-seconds; the slowest | 16.0; 1.08 s | 6.7 and 7.2; 0.22 and 0.27 s |
| With both compilers: `up` | 12.0 and 7.4 s | 21.5 and 18.5 s |
| 150 queries at once and then 35 a second: complete, of 570 | 242 and 371 | 325 and 460 |

**What it does not mend.** On so crowded a machine that burst is still partly refused. Each optimizing compiler stays busy for tens of seconds, and they took half of the cores. Every replica now warms up, where only the one that was called used to. HTTP, TLS and the calls to the ledger are not rehearsed.

**Wrong guess.** That more laps would help. Two cost as much as eight, since nearly all of the cost is in the first.

**Tests.** `WarmUpTest`. Other tests' clusters and the demo skip the warm-up.
