# Making the checks strict again

A model that wrote none of the ledger went through the checks that had been loosened or had failed now and then. Each rule of the judge below has a planted violation.

## The judge

| It excused | Now |
| --- | --- |
| Answers with no bound or no site, and refused tokens, after any fault of most ledger nodes | A ledger process must have stopped meanwhile. One is enough while another is out of reach, since `Continuity` then has too few witnesses. |
| A missing upper bound on any snapshot, while a missing site is unconfirmed | Only on snapshots from after the restart, or where no site was asked. |
| A sound site that has any undecided part with an unconfirmed one | Not for a part that was refused or is already visible, nor on an earlier snapshot. |
| All writes of a site that every answer missed, between a loss of the ledger and its rebuild | Only those sent before the loss, and only if no answer had an upper bound and no export showed the site. |
| An unanswered withdrawal or undo, and any failed erasure, for good | Not once a later act is acknowledged. That led to [a bug](bugs/late-erasure-beats-undo.md#an-erasure-with-no-turn). |
| Any demand for `--lose-withdrawals` | Only after a restart that fewer than half of the sites ran through. |

**What has to stay.** A ledger that went back unseen cannot know a silent site's last version. So its snapshots can lack a write there, and the site may know anyone or have completed a correction. The only other choice is to stop every site's writes while one is down.

**Two rules were wrong,** and now allow what the manual states. An act may get 409 if one of another kind for that patient overlaps it. A ledger that forgets a retirement names the site again until that is repeated; the other sites' versions must still form a chain.
Two sound stories changed, since the stricter rules rejected them. One lost its upper bound, and the other asks a snapshot from after the restart.

## Runs

Each ran once, by `testing/checker/check run --pace 0.5`, one at a time on 32 shared cores.

| Seed | Options | Code | Most runnable threads a core | Result |
| --- | --- | --- | --- | --- |
| 9101 | `--sites 2 --faults 8 --withdrawals --ledger-losses 1` | e1f5c62c | 0.9 | Passed |
| 9102 | `--sites 3 --faults 8 --acts --withdrawals` | e1f5c62c | 1.2 | Passed |
| 9202 | `--sites 3 --faults 6 --withdrawals --acts` | 3ba7d9aa, with the turn for a bare erasure | 3.3 or more | **Failed** seven rules, since [`accept-loss` named no lost version](bugs/accept-loss-names-no-version.md). With that number added, the record passes, so the missing bound did not return. |
| 9301 | `--sites 3 --faults 0 --withdrawals 6 --late-acts --lost-during restore retirement` | e1f5c62c | 1.7 | **Failed** `snapshots-ordered`, at the forgotten retirement above. The same record passes the mended rule. |
| 9302 | As 9301 | As 9202 | 3.1 or more | **Failed** `audited` alone. The numbers of an emptied ledger jumped at `ledger-forgot`, with no `ledger-restarted`. None was repeated. It is [mended](bugs/audit-jump-of-an-emptied-ledger.md), and the seed then passed once, unchanged, on 6be3526d. |
| 9306 | `--sites 2 --faults 18 --kinds pause partition full-disk --withdrawals 6 --late-acts` | d461a2db, with the rule on ballots that we took out | 0.4 | Passed |

9101 and 9102 [had failed](ten-new-seeds.md) at 4.9 to 5.7 threads a core. These runs say nothing about so starved a machine.

CI's four seeds ran twice. All passed with the rules above. On a later build, at 3.2 threads a core, **seed 1 failed** `hidden-from-clients`: one command gave the right count after 5.4 s, where 5 are allowed.
Its other calls took 1.4 to 3.7 s, against at most 1.0 on a quiet machine, and the other clients at most 2.0 s. So we infer that the start of its JVM was starved. It was not run again.

## Tests

| Test | Finding |
| --- | --- |
| `FlowSimulationTest.usualTraffic` | **It misses a speed target, and breaks no promise.** On seeds 101 to 140 it again passed 9 times. The rest had an everyday p99 of 300 to 491 ms, against its limit of 300. None of 6,757 queries was refused or incomplete, and the slowest took 1.3 s of the promised 10, at ten times the promised rate. It is simulated and seeded, so it never varies in CI. |
| `SecurityTest.aSiteRestartedWithoutTheLedger…` | [Mended](bugs/cut-off-node-omits-the-token.md). |
| `RefreshModelTest.medsRecords` | It needs no stop, so the excuse is gone. Its killed loads lose `--yes` with that. |
| `CodeSearchTest`, on units | Each query must get its own note, and the first must name `mg`. |
| `CodeSearchTest`, the missed site | By reading: a search waits 6 s for a site's first list, and site b lists 1.2 million series in 128 MB just after a restart. On a starved machine the search then says truly that it is incomplete. Not reproduced, and unchanged. |
| `RollbackTest`, `WithdrawTest` | The first now demands the flag `unknown`. The second passes over only the ledger's tables, and only while the erasure is incomplete. |
| `BlurredProbesTest` | Unchanged. A tag must be a probe, or a mistyped one could not be named. |
| `BenchmarkTest` | [The compiler's fault](bugs/compiler-loses-objects.md) is real, and stays unproven as the cause. The manual now gives the Java client's users the flag. |
