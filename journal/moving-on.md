# Hiding a node that is cut off

## The problem

The manual says that one faulty replica or gateway is hidden. A model that cut single links under real clients showed that this held only for a node that was dead. The history checker had missed it, since it speaks plain HTTP to one node and excuses the faulty one.

| Fault | At 669f24e8 | Now, on a busy machine |
| --- | --- | --- |
| A gateway without the ledger | Python and R failed every call, and the command 4 of 10 | All answered |
| A gateway without one site | The same, with incomplete answers | All complete |
| A paused gateway | 19 s for each Python call, and 26 s in R | 2.2 and 3.1 s for the first call, and 0.1 s for the next |
| A site's leader cut off | Writes resumed after 9 s | 2.3 s |

A node refused only after 7 to 9 s, and each client had stopped moving on by then.

## What was chosen

**The node says so** (`LedgerContact`). After 3 s of calls with no word from most ledger nodes, new requests get half a second. Our first draft counted only results as a word. That would refuse writes in every slow election, when no other node could do better. So "I do not lead" from a majority counts too. No thread probes: the refused request's own call goes on.

**A gateway works through its peer** (`Detours`). We weighed three ways, and built the last.

- *Clients take an incomplete answer elsewhere.* Every query would run at every gateway whenever a site really is down, and a token for counts would pay for each.
- *Gateways tell each other which sites they reach.* That news is up to 2 s old. When a site dies, work would herd to whichever gateway noticed last.
- *A gateway that misses a site asks its peers to ping it.* Nobody vouches for a dead site, and a sound network sends nothing more.

**Clients watch `/ready`.** A node cannot know at once that it is cut off, and a paused one says nothing. A client leaves only for a node that passes, so an outage of the whole ledger moves nobody. Checking before each call would cost a round trip, and miss a fault during the call. Loads and writes of over 1 MB are not moved in this way, since they can make a node slow themselves. R now calls `curl` directly, because `httr` blocks.

**The page** may call the other gateways. It gets their addresses only if it was itself opened at a configured one. Through a tunnel, `127.0.0.1` would be the researcher's own machine, and would get the token.

## What failed

The first rule waited a whole second before its check, and Java looked at the result every 0.3 s. The checker's first run (seed 1) failed it: the command took 5.2 s, of which about 2 were its JVM's start. The check now starts after half a second, and Java acts on it at once.

That took the slowest calls from 2.4 to 1.8 s in Java, from 2.7 to 2.1 in Python, from 3.0 to 1.9 in R, and from 3.8 to 2.9 for a write. **The seed still failed,** on one call of the command that took 5.6 s. The machine had 3.5 runnable threads a core, and the gateway had been cut off for 12 s, so we suspect the JVM's start. The seed has yet to run on free cores.

## The command's seconds

On a machine with 2 to 3 runnable threads a core, `halvern query` took 1.3 s and 1.85 core-seconds with no fault, nearly all on one thread.

| Seconds | Until |
| --- | --- |
| 0.13 | The launcher and the JVM have started |
| 0.24 | picocli has read the options. Its classes are too old for the start-up cache. |
| 0.17 | `cluster.yaml` is read |
| 0.23 | TLS is set up, also for a cluster that has none |
| 0.22 | Jackson is loaded |
| 0.27 | The HTTP client is loaded, and has its answer |

A thread that gets a third of a core needs about 4 s for that. A new process also remembers no failed gateway, so every second call began at the faulty one and paid the timers too: 0.5 s if that node knew of its fault, and 1.6 to 1.9 s if not. That fits the 5.2 and 5.6 s, which we did not reproduce.

| Tried | Seconds | Core-seconds |
| --- | --- | --- |
| As it was | 1.4 | 2.6 |
| With the cache of `halvern prepare`, which takes 0.6 s to load the classes of every role | 1.0 | 2.6 |
| Without the optimizing compiler, as the checker had always run it | 1.3 | 1.85 |
| That, with a cache for queries alone | 0.7 | 1.3 |

A second cache would help only where someone has prepared it, so it was not built. The command now asks two gateways for `/ready`, and begins at the first that passes. So it pays the timers only for a fault that begins in the moment between. It sets up no TLS for a plain cluster, and does without that compiler unless it lists patients.
The seed's slowest call of the command then took 2.9 s, with no cache and 3.4 runnable threads a core. CI runs the three traps at a gateway.

## What remains

- A leader that is cut off from the ledger alone goes on leading. Its followers report for themselves, but its chores wait.
- A gateway that does not reach a site gets no new totals from it, and `/v1/sites` shows its own view.
- If each gateway lacks another site, answers are incomplete.
- A plain HTTP request that arrives in the first 3 s of a cut is still held for 7 to 9 s.
