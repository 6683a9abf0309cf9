# Past runs of the history checker

The current figures are in [docs/promises.md](../docs/promises.md#figures).

## Before the last fixes of the second release

On commit 0cb639d, **no cohort was wrong, no bound was untrue, and no acknowledged write was lost. But only 22 of 30 new seeds passed, and the run across machines failed.**

| Failed | Seeds |
| --- | --- |
| For some seconds after sites restart, queries with a limit of 4 s are refused, or name a serving site as missing. | 1101, 1106, 1111; across machines |
| The same on a starved machine, with 436 refusals and 23 late or unfinished answers | 1120 |
| A gateway gives up a site that was only slow: once for 6 s after its own pause, once for one query. | 1118, 1105 |
| Loading a vocabulary changes the noise of a blurred count. | 1100 |
| `undeterminedCount` is too high, probably by erased pseudonyms. | 1119 |

Each seed ran once on a virtual machine of 8 cores, at a median of 2.2 runnable threads a core. The run across machines had nine, with TLS, real partitions, and five power cuts, two of them of all machines at once.

| What | 30 seeds | Across machines |
| --- | --- | --- |
| Faults; with TLS; slips; losses of the ledger | 1,148; 1,068; 44; 44 | 14; 14; 0; 0 |
| Acknowledged writes | 215,942, of which 2,683 replace or unload | 10,615 |
| Complete answers checked; with exported periods | 111,678; 4,823 | 5,823; 237 |
| Incomplete answers checked | 24,934 | 738 |
| Snapshots left unjudged by an act or a loss | 3,123 of 68,907 | 0 |
| Writes resume after losing a leader: median, most | a site's 1.3 s, 2.5 s; the ledger's 1.6 s, 4.2 s | 1.9 s, 2.3 s |
| Answer without a site known to be down: median, most | 0.16 s, 1.27 s | 0.29 s, 0.81 s |

## On the new engine, before its flow control was mended

On commit 4d65ff7, **11 of 20 new seeds passed**, 8 failed, and one was stopped unfinished. Of ten seeds that had failed on earlier commits, six passed.
**No answer was wrong, and no acknowledged write was lost.** Every failure broke "service resumes": 95 queries in all were refused at their deadline, mostly as sites came back,
where an answer was due. One reply was also late. This is not yet fixed.

Each seed ran once on a virtual machine of 8 cores, at a median of 2.1 runnable threads a core, the even ones with `--tls`.
The new ones are 920 to 939, with 10 to 36 faults and one or two slips and ledger losses each; [the journal](checking-the-new-engine.md#the-second-batch) has their options. The table covers the 29 that finished.

| What | Figure |
| --- | --- |
| Faults; slips among them; losses of the ledger | 720; 49; 49 |
| Acknowledged writes; replaces; unloads; corrections in effect | 158,735; 1,472; 401; 6,532 |
| Complete answers checked; that took 3 or 4 rounds; blurred | 70,459; 41,880; 4,527 |
| Incomplete answers checked; exports | 13,706; 1,028 |
| Snapshots; left unjudged by an act or a loss | 50,029; 2,966 |
| Writes resume after losing a site's leader (43 times); the ledger's (39 times) | median 1.3 s, most 2.3 s; 1.6 s, 2.9 s |
| Answer without a site known to be down (1,158 times) | median 0.30 s, most 0.89 s |
| Uses of a revoked token, none accepted | 11,845 |

## With slips and ledger losses, on the old query engine

On commit 7c434e5, **14 of 20 new seeds passed.** Four failed because a withdrawn part could show in an answer for an instant (one of them probably: only a count was off), and two because
`rebuild-ledger --backup` left a node of a newly founded ledger out for good. No acknowledged write was lost. Each seed ran once on a virtual machine of 8 cores, the even ones with `--tls`, all with `--lacks spans`:
600 to 615 with `--faults 6 --slips 3 --ledger-losses 3`, and 616 to 619 with `--acts --faults 2 --slips 2 --ledger-losses 2`.

| What | Figure |
| --- | --- |
| Faults; slips among them; losses of the ledger | 266; 55; 55 |
| Acknowledged writes; replaces; unloads; corrections in effect | 91,223; 833; 249; 3,732 |
| Complete answers checked; incomplete ones; exports | 34,816; 9,239; 569 |
| Snapshots; left unjudged by an act or a loss | 28,846; 3,009 |
| Writes resume after losing a site's leader (9 times); the ledger's (3 times) | median 1.4 s, most 1.7 s; 1.5 s, 1.7 s |
| Answer without a site known to be down (438 times) | median 0.15 s, most 0.77 s |
| Uses of a revoked token, none accepted | 7,545 |

## Before the first release

On commit a13abb0, **all 28 seeds passed, with 1,274 faults.** Each ran once, on a virtual machine of its own with 8 cores, at a median of 1.4 runnable threads a core:
`checker/check long --first-seed N --seeds 1 --faults 36`. N was 21001, 21003 and the even numbers from 21000 to 21048, all new, and 20012. The 26 even seeds use TLS, and 13 had `--acts`.

Seed 20012 is the one of 41 that failed on 3509eb4, where a healthy site was named missing for 6 s. The fix for that is the only change of the product between the two commits.

| What | Figure |
| --- | --- |
| Faults; that hit a leader; during a compaction; during a catch-up | 1,274; 842; 273; 47 |
| Power cuts; corruptions under a running node; overloads | 81; 112; 44 |
| Acknowledged writes; bulk loads among them; corrections in effect | 181,875; 688; 7,136 |
| Answers equal to brute force; on earlier snapshots; with only a count | 96,335; 15,432; 26,426 |
| Among them: existence; dense negations; long chains; within an hour | 5,803; 6,973; 1,678; 1,157 |
| Incomplete answers checked; exports | 8,646; 1,272 |
| Snapshots; left unjudged by an admin's act | 57,532; 1,806 |
| Writes resume after losing a site's leader (93 times) | median 1.3 s, most 2.8 s |
| Writes resume after losing the ledger's leader (76 times) | median 1.5 s, most 3.2 s |
| Answer without a site known to be down, or on a lost version (1,894 times) | median 0.71 s, most 0.96 s |
| Query while one replica or gateway is faulty; with no fault | p99 0.14 s; 0.18 s |
| Queries of a surge answered; refused with 503 | 18,200; 34,600 |
| Writes of a surge acknowledged; refused with 503 | 217; 839 |
| Cores of the busiest gateway or replica before an abandoned query ends; afterwards (56 times) | median 1.0; most 0.15 |
| Uses of a revoked token, none accepted | 11,665 |

**On separate machines** (commit a13abb0, `check record --seed 21100 --seconds 400`, TLS, then `judge --faults`), every promise held, the timings too. Three sites, the ledger and two gateways ran on three
virtual machines of 4 cores, and the recorder on a fourth. The 12 faults were five partitions (two of them one-way), a kill of a whole site, a paused machine, a lossy link, a delayed one, and three power cuts
that dropped unsynced writes, two of them of every machine at once. There were 9,164 acknowledged writes, 4,130 exact answers and 193 incomplete ones. Writes resumed in 2.5 s at the median and 4.1 s at most,
and the slowest of the 608 timed queries with a faulty node took 0.20 s.

**The promises about time need free cores.** On machines of 4 cores, at a median of 5.2 runnable threads a core, 27 of 129 seeds broke one of them, on commits from b9d98fc to dfa484a.
None gave a wrong answer or lost a write. [Not every cause is fixed](fault-bugs.md#on-starved-machines): when the ledger returns, such a machine can answer 1 to 2 s past a deadline.
CI's seed (181) usually passes on 2 cores, but not always. On commit e24c4c4, at 0.9 runnable threads a core, it once failed `writes-resume`: the disks of a site's leader and of the ledger's leader filled together,
and the site acknowledged nothing for 5.2 s. [Its cause](stalls-of-writes.md) has since been mended. The seed has also missed the time limits when other work shared its cores.

[The journal](fault-bugs.md) has the bugs that the checker found, and its own false alarms.
