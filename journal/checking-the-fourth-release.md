# Checking the fourth release

No judged answer was wrong, no acknowledged write was lost, and no withdrawn patient returned. Two seeds broke "service resumes".
All runs shared one overloaded machine of 32 cores. They began before the fix that keeps a visit with its corrected event (8ae72cb0).

## Ten new seeds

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

## A second recorder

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
