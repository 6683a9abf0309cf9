# A starved replica said that it served before it was warm

**Found by** the fault checker (seeds 9101 and 9102), and [left untraced](../ten-new-seeds.md).

**Method.** The checker's load and judge, with seed 9102, three sites and `--pace 0.5`, but a plan that kills each whole site in turn. All 14 nodes and the clients shared two cores. Each thread's core time, and its wait for a core, was read every second.

**How it showed.** For 10 to 15 s after a site came back, queries of 4 s ran out of time. The site showed signs of work, so it was rightly not named missing.

**Cause.** The warm-up ended after 10 s by the clock. With some 23 runnable threads a core, each had 4% of one, and the warm-up's thread had got about a quarter of its 0.9 s. So the limit applied only where a cold node is useless. The replicas then said that they served, and ran real queries in the interpreter, beside their compilers and the rest of the warm-up, for up to 6 s more.

**Fix.** The limit counts the warm-up's core time, or the time for which it hangs (`Allowance`). Until it ends the site is named missing, within a second.

Refusals are those of the 15 s after the site's first answer. Each row is one run with three restarts, on a machine whose other load varied.

| Cores | Warm-up | Refused | Median query | From the start to serving |
| --- | --- | --- | --- | --- |
| 3 | 10 s by the clock | 0 of 696 | 0.1 s | 16 to 20 s |
| 2 | 10 s by the clock | 80 of 466 | 3.1 to 3.9 s | 26 to 41 s |
| 2 | To its end, by the option | 0 of 796 | 0.1 to 0.2 s | 40 to 48 s |
| 2 | That, and `-XX:SweeperThreshold=90` | 0 of 729 | 0.1 s | 24 to 34 s |

**Cost.** On so starved a machine the site is missing for 3 to 25 s longer, and a gateway refuses for longer. Where the warm-up ends within 10 s nothing changes.

**A second cause of pauses.** The checker's nodes have only the plain compiler, and so a code cache of a fifth of the usual size. Its growth set off 43 of 44 full collections in one run, of up to 2.1 s each. They cost leaders their lead. With that option there was 1, against 54.

**The late reply.** One came 1.1 s late among 3,422, and none more than 0.9 s late in the next run. We found no wait without a bound: the reply passes several threads, each of which waits for a core, and the gateway's young collections took up to 0.3 s.

**Wrong guesses.** That the cores were simply too few: the same cores refuse nothing once the warm-up has ended. That the gateway's one timer thread was saturated: it was runnable half of the time.

**Checked again,** with two sites of three replicas, no writes, and nine busy loops on the same three cores: 6.9 runnable threads a core. Each site was killed once, and served after about 42 s. None of 954 queries of 4 s was refused, 362 of them in the 15 s after that. The earlier code did not run there.

**What is left.** A new node serves at once, since no query has waited for it, and on two cores its first queries can still run out of time. While a site is starting, an answer without it takes 0.8 s in place of 0.1, since the gateway gives it that long to come back.

**Test.** `AllowanceTest`.
