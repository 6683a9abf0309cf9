# Checking the fourth release

The promises were checked twice. In the later check, nine of ten seeds passed. In the tenth, two incomplete answers had no upper bound. No judged answer was wrong, no acknowledged write was lost, and no withdrawn patient returned.

## The later check

A model that wrote none of the product ran it on 1c59151c, three clusters at a time on 32 shared cores, at up to 3.7 runnable threads a core. The client's change that lets an unload wait (370d46d4) came afterwards.

### Ten more seeds

Each ran once, as `testing/checker/check run --seed N --pace 0.5` with these options, which were chosen beforehand.
Together they had 85 faults, 13,572 acknowledged writes, and 7,279 exact and 553 incomplete answers. Acts and losses left 422 snapshots unjudged.

| Seed | Options | Result |
| --- | --- | --- |
| 9201 | `--sites 2 --faults 6 --withdrawals --ledger-losses 1` | Passed |
| 9202 | `--sites 3 --faults 6 --withdrawals --acts` | **Failed** `incomplete-tight`: 2 answers had no upper bound |
| 9203 | `--sites 2 --faults 8 --tls` | Passed |
| 9204 | `--sites 3 --faults 4 --withdrawals --ledger-losses 2` | Passed |
| 9205 | `--sites 2 --faults 4 --slips 2` | Passed |
| 9206 | `--sites 2 --faults 3 --traps 3` | Passed |
| 9207 | `--sites 2 --faults 4 --finales 1` | Passed |
| 9208 | `--sites 2 --faults 5 --tls --ledger-losses 1` | Passed |
| 9209 | `--sites 3 --faults 8 --withdrawals` | Passed |
| 9210 | `--sites 2 --faults 8` | Passed |

Both answers of 9202 were on snapshots that `accept-loss` had given up. A patient was erased while that site was away, and the bound went about 5 s after it was back.
That fits [a cost that we chose](bugs/erasure-falsifies-lost-snapshot.md), of which the judge does not know. We read this from the record, and did not isolate it. The judge is unchanged, so other seeds with acts and withdrawals can fail alike.

These runs were shorter than the earlier ones, and the machine less crowded. So they do not show that the refusals of 9101 and 9102 are gone.

### The second recorder, written anew

It is not in the repository. One run of 356 s had three sites of three replicas, a fourth of one that was added late, three ledger nodes, two gateways and 20,416 patients, without TLS. It asked over HTTP, by the command and from Python.

Its 11 faults were kills, pauses, old and empty disks, and three losses of the ledger. Before each loss, one patient was hidden, one was erased and a token was revoked. Then all nodes that knew went back, but for one site, which stayed down and had taken writes meanwhile.
Twice that site was also deleted from `cluster.yaml`, and the ledger was rebuilt without it. Until it was back, all 120 answers over all sites were incomplete. What `status` advised then restored service.

| Promise | Checks, all of which held |
| --- | --- |
| Saved, and retries are harmless | 1,718 writes, 403 of them repeated; 10 replicas' exports |
| Whole and in order | 945 snapshots, with 258 cross-site corrections |
| A query sees what was acknowledged; an id keeps its meaning | 1,796; 91 |
| Exact; blurred within 12; true bounds | 1,677; 323; 175 |
| Member lists; index dates; cohort exports | 1,054; 781; 329 |
| Reports; rows by site; chosen sites; `newSince` | 177; 71; 163; 43 |
| An answer that withholds sites names the silent one, and counts nobody | 285 |
| Withdrawn patients stay out | 1,631 lists, around 92 acts |
| A saved version is given once; keeps its text; gives its cohort | 154; 344; 68 |
| Revoked tokens fail | 2,122 tries, of which 379 got no reply |
| Audited | 2,268 answers |
| One fault is hidden; replies come in time; writes resume in 5 s | 1,654; 3,514; 5 |
| A pin outlasts a forced expiry | 1 |

The losses voided the snapshots of 11 complete and 434 incomplete answers, whose counts went unjudged. The judge caught all of 36 doctored records, each by the rule that was aimed at.

### Trials before it

| On | Result |
| --- | --- |
| 68c8c714 | Failed by our mistake: the recorder's tokens lacked their prefix. |
| 68c8c714 | **Failed**, by [the hole that 257ac229 closed](who-vouches-for-the-ledger.md#a-site-that-is-deleted-from-clusteryaml): 511 answers listed a withdrawn patient, and 883 lacked acknowledged writes. |
| 257ac229, 89d54b1a | The recorder passed on both. One doctored record first went uncaught; we moved it from a `newSince` answer, whose cohort may be within the doctored bound. |
| 89d54b1a, before it was rebased | Seed 9200 passed, with withdrawals and two losses. |

### The fault tests that changed

We read the changes to existing fault tests and to the judge since 47cc69f4. One was looser: 00791e7c let an answer with `withheldSites` leave out `reachableCount`, and did not check that it named the silent sites. 89d54b1a demands both.
`HeldAnswersTest` has other pseudonyms, so that packed lists keep the size that it tests.

**Not tested here.** Sign-on, loads under faults in the second recorder, `coverage`, and whether an erasure leaves the files.

## The earlier check

No judged answer was wrong, no acknowledged write was lost, and no withdrawn patient returned. Two seeds broke "service resumes".
All runs shared one overloaded machine of 32 cores. They began before the fix that keeps a visit with its corrected event (8ae72cb0).

### Ten new seeds

Each ran once. Together they had 113 faults, 21,816 acknowledged writes, and 11,514 exact and 2,080 incomplete answers. Acts and losses left 416 snapshots unjudged.

| Seed | Sites | Also | Result |
| --- | --- | --- | --- |
| 9101 | 2 | Withdrawals, a loss of the ledger | **Failed**: 5 queries were refused though an answer was due |
| 9102 | 3 | Withdrawals, acts | **Failed**: 63 were, and one reply took 10.0 s of 9 |
| 9103 | 2 | TLS | Passed |
| 9104 | 3 | Withdrawals, two losses | Passed |
| 9105 | 2 | Two slips | Passed |
| 9106 | 2 | Three traps | Passed |
| 9107 | 2 | A finale | Passed |
| 9108 | 2 | TLS, a loss | Passed |
| 9109 | 3 | Withdrawals | Passed |
| 9110 | 2 | | Passed |

The refusals that the reports show all ran out of time, soon after a site's replicas had restarted. Both seeds had them in the same 63 s, at 4.9 to 5.7 runnable threads a core. That suggests the load, and does not prove it.

### A second recorder

A model that wrote none of the product listed [the promises](../docs/promises.md), and extended a separate recorder and judge to the new ones. They are not in the repository.
One run of six minutes on 5a0ac754 had three sites of three replicas, three ledger nodes, two gateways and 412 patients, without TLS.

Its 11 faults were kills, pauses, old and empty disks, a restart of all with one site late, and three losses of the ledger.
In two of those, a patient withdrew and a token was revoked. Then the ledger and gateways went back with one site or two, while the only site that still knew was down. With one, the third site had been cut off, and ran on.
Until the site that knew was back, all 108 answers over all sites missed every site. Then `status` asked for a rebuild, which restored service.

| Promise | Checks, all of which held |
| --- | --- |
| Saved, and retries are harmless | 1,621 writes |
| Whole and in order | 935 snapshots, with 293 cross-site corrections |
| Exact; true bounds | 1,986 answers; 515 |
| Reports, with their curves | 237 |
| Rows by site; chosen sites; `ELSEWHERE`; `newSince` | 256; 250; 248; 225 |
| A saved version has one text; gives its cohort | 164; 518 |
| Withdrawn patients stay out | 2,550 answers, around 92 acts |
| Revoked tokens fail | 1,794 tries, of which 262 got no reply |
| Audited | 1,767 pairs of query and snapshot |
| The same members get the same noise | 32 |
| A pin outlasts a forced expiry | 1 |
| Writes resume in 5 s | 4 |

The losses voided the snapshots of 49 answers, whose cohorts went unjudged. The judge caught all of 22 doctored records, each by the rule that was aimed at.

**Our mistakes.** The judge first missed 520 audit entries, since it did not expect a saved definition's text after the query's. It now demands that text, and judged the same record again.
A trial run left no record: it called `up` for all nodes while the ledger needed a rebuild, and was stopped as it waited.

**Not tested here.** No write was sent around the rollback of a whole site. File loads, `coverage`, and whether an erasure leaves the files are left to other tests.
