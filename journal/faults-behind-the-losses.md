# Giving the checker the faults behind the known losses

Over 3,000 random faults had found none of the losses that scripts later showed in release 0.2.0. `--traps` adds their kinds, and leaves the old seeds as they were.

## Does it see them?

Each run was made once, with `--sites 2 --faults 0 --pace 0.5`, on a shared machine of 32 cores.

| Seed | Traps | Release 0.2.0 | With the fixes (54ad2c31) |
| --- | --- | --- | --- |
| 4001 | Each of the six | Failed. Repeats undid later changes (`saved`, `exact`) and put a vocabulary back; a cut-off replica's export and backup lacked writes (`copies-whole`); a refused load stopped its site's writes for 46 s | Passed |
| 4002 | Twelve of `passing-errors`, `stalled-links` and `hidden-ledger-damage` | Failed at the first: one failed `link` a thread and a power cut, and the ledger never served again | Passed |

`stalled-links` and `hidden-ledger-damage` have not yet failed on 0.2.0. The vote that meets an append needs an order that random stalls seldom give, so only the tests that force it guard that fix.
Data sets and their deltas are left to the model tests of refreshing, which have no faults.

The first try of seed 4001 broke off on two mistakes of the checker: a wrong field name, and expecting exit code 2 of a conflict.

## The judge's loosened rules

| Rule | Now |
| --- | --- |
| Any loss of the ledger excused other noise | Restored: only if no folder and no backup kept the key. |
| No time was demanded under a slow leader | Restored. A half-connected leader is still excused. |
| An export with no snapshot was not judged | It must hold every acknowledged plain write. |
| Certain members are demanded only of monotone patterns | Restored, and it [found a bug](bugs/sure-branch-left-in-doubt.md). A match with `AGE` is not demanded: a missing site may know the birth more exactly, so the old rule was wrong there. |
| A common code may be called unmatched for 30 s | Stays: it guards against a leak, and totals after the first have no promised time. |
| A waiting query's snapshot dates from the query's start | Stays: that is when it is made. |
| A node is excused until 5 s after it serves | Now 1 s, the time between pings. A fault that leaves it running keeps the 5 s, since no node says when that is over. The rule was never stricter. |
| A slip or a loss excuses the groups that it touches | Stays, for time only. It came with those faults, and the promise for them is "mistakes cost time, not answers". |
| A snapshot with a mistaken site name is owed no upper bound | Stays. A restarted ledger cannot tell that name from a site which it has forgotten, and which may know anyone; the contract forbids a bound there. Its certain members are still judged. |
| A blank ledger's snapshot is placed before all others | Stays. It has no versions to order by, and may only call every site missing. |
