# Promises that were cut

A model that compared the manuals of 0.3.0 and 0.4.0 found promises that had become vague or had gone, mostly to keep the manual short. Nobody had meant to give them up. Each was set against the code.

| Promise | Outcome | Evidence |
| --- | --- | --- |
| A waiting query checks its token again | Back | `HeldAnswersTest` |
| Costly queries give way for at most 8 s | Back | `Priority` |
| A far site, or one behind a narrow link, is not missing | Back | `HedgingTest` |
| A warm-up takes at most 10 s | Back, as time of free cores. A starved node that served cold refused due answers | `WarmUp` |
| A cut reply fails, and commands try other nodes for 60 s | Back | `BodyStreamTest`, `HalvernClient` |
| `Retry-After`, 120 s of silence, and 8% of a query's time | Back | `Gate`, `HttpServer`, `FlowSettings` |
| The page loads nothing from elsewhere | Back | The page's policy, which every test in a browser checks |
| Exports without the ledger are audited later | Back | `LateAuditEntryTest` |
| No snapshot has a write without earlier ones | Back | The history checker |
| An answer comes within `waitMs + timeoutMs` | Back | Of 60 queries with paused sites or a paused ledger, every answer was in time. Refusals came up to 27 ms late, on a busy machine |
| A backup needs no room | Back | A small site gave one with no free byte |
| A killed `restore` leaves none or all | Back | After 14 kills at file calls it could be run again. Four were followed to the whole count, and the two replicas that were started in between stayed missing. No kill fell after the last rename |
| An interrupted `archive-audit` can be run again | Back | Four kills lost no entry, but one [left some twice](bugs/killed-archive-doubles-entries.md), which is mended |
| `unload` lists the pins | Holds. The command says it, so the manual need not | `UnloadCommand` |
| Bounds of an unconfirmed site, and withdrawals on old snapshots | Stay weaker, since the stronger would be false bounds or a leak | |
| What a site and a `members` token can infer | Stays weaker. Reports and `ELSEWHERE` cannot work otherwise | The threat model |
| The full list of reasons for a skipped row | Stays as examples. Each format has its own, and the report names each | |
| A rebuild needs a running site; a suspected delta needs `--yes` | Stay. Both guard against a loss | |

## Where the documents disagreed

One disagreement was [a bug](bugs/admin-acts-take-unknown-fields.md). Four help texts and the runbook's table of faults left something out, and now say it. In the rest, the manual states an exception that the design has, such as a forced expiry or a snapshot that cannot be finished, and it stands.
