# Complete answers saw some sites' shares of a dealt load

- **Found by** a model that recorded queries beside `load --deal --replace`, and by one that killed the command. It had been a known limit for killed commands.
- **How it showed.** Two extracts that give the counts 0 and 200 took turns, and some snapshots gave a count in between, with no fault. After a killed command, every answer did.
- **Cause.** Each site adopted its share by itself. Unloading a dealt source, one site after another, had the same flaw.
- **Fix.** Sites [pledge their shares](../a-whole-deal.md), and the ledger releases them as it does a correction's parts. `unload --deal` does the same. That file has the options and the cost.
- **A wrong guess.** The code that heals a half-saved deal was expected to go. Old data and restored sites still need it. Only the command's handling of a half within one run went.
- **Tests.** `WholeDealTest` and `PledgedLoadsTest`. The marked test of `HalfSavedDealTest` became the first of `WholeDealTest`, and no longer accepts an incomplete answer. The tests that need half a deal now make one as 0.4.0 did, with `Middleman.halveDeal`, and assert what they did before.
