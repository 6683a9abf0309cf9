# Checking the speed changes

After 4d3600a4 the engine gained exact id locators, abridged plans, earlier settling of doubts, cheaper scans, loads on several threads and new flow control.
A model that wrote none of it read those changes, and tested them from outside. Its scripts share no code with the product or the checker, and are not in the repository.

## Recorded runs

The recorder of [the last check](checking-promises-after-the-new-refresh.md) ran on 4 sites of 3 replicas, 3 ledger nodes and 2 gateways, with small tails and segments.
It gained the command and Python as clients, a burst of 400 queries, exports of over 60,000 members, sets of 9,000 concepts, and queries about sites, values, dates and reports.
It also loaded files that repeat old and retracted ids, and emptied some killed replicas' disks. Each seed ran once, on 32 shared cores.

| | Seed 8101, on 0f217e26 | Seed 8102, on bdaf3eb0 |
| --- | --- | --- |
| Load average | 67 to 114 | 89 to 106 |
| Faults | 8, of replicas and the ledger | 6, three of them of gateways |
| Acknowledged writes; cross-site corrections | 1,905; 309 | 993; 162 |
| Complete; incomplete; large answers | 1,817; 176; 83 | 729; 92; 35 |
| Refusals; calls to a dead gateway | 16; 0 | 228; 102 |
| Saved, whole, one snapshot, exact, true bounds, harmless retries, no patient in a log | Held | Held |
| One fault is hidden | 13 clean refusals in the burst | Held |
| Replies within 9.5 s | Held | **47 took up to 10.4 s**, when the burst met a cut-off site at a load of 104 |

One delta stopped for `--yes`, at a new row with the patient, code and date of a retracted one.
The history checker passed two new, short seeds on bdaf3eb0, each run once: 8201 (18 faults, live damage, overload, 1.7 runnable threads a core) and 8202 (11 faults, TLS, a lost ledger, 1.2).

The first run's logs showed [a replica failing on a plan that it lacked](bugs/replica-without-the-plan-failed.md), which is mended. No client had noticed, so read the logs of a run that passes.

Our judge gave two false alarms. It demanded sorted lists of members, which nothing promises; their contents were right.
It also timed one pause of a leader at 10.6 s, but that site's only writer was waiting on the paused node, so nothing was measured.

## Suspicions

| Suspicion | Test | Outcome |
| --- | --- | --- |
| A locator misses the 36-bit keys of 0.3.0. | That release loaded 3.1 million OMOP events. After the upgrade 2,000 were retracted, and 1.5 million were sent again, in files and live. | Nothing was doubled or revived. |
| An abridged plan misses rows that go by code. | The same cluster, with corrected codes in a tail and rows without ids in a segment. ATLAS definitions ran on a gateway, and on one built without abridging or `RarestCover`, also on an old snapshot and with a site down. | All 844 answers to 550 definitions were equal. |
| Random tests seldom reach those two, as their sets are tiny. | A copy that always abridges and always takes the cover, with random densities and new seeds. | `StudyFormsTest`, `StrayEventsTest` and `MaxCountTest` passed, as did 200 new seeds of `StoreModelTest` and 10 of `TagIndexTest`. |
| Narrower doubts lose matches. | `RandomQueriesTest` and `CrowdedCellsTest` on 15,000 seeds. | Passed. |
| A load on several threads loses events. | One data set was loaded with four threads and small segments, and by the code before that change. No fault run had this change. | The exports of 581,887 events were equal. |
| A paced digest finds less damage. | Reading. | It hashes the same events, and has no deadline. A large site now notices a touched file within 10 s, not 1 s, but reads only checked copies. |
| Polling with `peek` stalls expiry, or an answer rests on its id. | Reading. | Expiry publishes its own snapshot, and only status and totals use a peek. |

Two longer runs of `StudyFormsTest` were stopped unfinished, to free the machine.
One risk is left, to time alone: grouping ids may give way to queries while it holds a lock that adopting a load can need.

## Changed tests

These verdicts reach to e0ea7c46. The changes for withdrawals were judged apart.

| Change | Verdict |
| --- | --- |
| The checker's pool grew from 91 queries to 133. | **Weaker for CI's seeds 181 and 4001**, whose draws changed, and which asked each earlier query a third less often. They now leave the new ones out. CI's third run and all other seeds ask them. |
| `IdGroupsTest` swapped a test of emptied groups for one of merged groups. | **Lost a case.** It is back, with a real compaction. |
| `AdmissionTest`'s early refusal | As strict: the same exact assertions, on a rule that refuses sooner. |
| `FullLeadersTest` left `FailureTest`, and runs alone. | The same body and 5 s. It loses only the chance load of its neighbours. |
| `ColumnsTest`, `ArchitectureTest`, `SummariesTest`, `IdGroupsTest`'s false hits | Stricter. |
| `work.txt` | The same tolerance. Everyday counts and indexes send 4% more bytes, two adversarial rows 0.3% more, and all else fell or stayed. |
| `StudyFormsTest`, `RandomReportsTest`, `StudyGenerator` | Earlier seeds draw what they drew. The one new filter drops only queries with `TODAY`. A reading may now also begin "Patients enter at", whose words `readings.txt` pins. |
| `BatcherTest` holds its first batch until all callers have come. | Stricter on sharing: under 12 batches, not 100. It does not show that a batch waits for company. |
| `GeneratorsTest` exempts `Unit.OtherThan`. | As strict: that kind is new, and every earlier one is still demanded. |
| The browser withholds early counts, except in the three tests of them. | As strict for what those tests covered. No browser test has an early count during an outage. |
| `errors.txt`, `readings.txt`, `OmopVocabularyTest`, `WorkbenchMishapsTest` | As strict: exact new words, and the old bytes must still open. |
| `OmopBenchmarkTest` | Site b is generated, not loaded. Site a is still loaded, and the two ways must now agree. |
| `MisleadingAnswersTest`, `WorkbenchTypedTextTest`, `CheckerTest`, `OmopTest`, `KeptRowsTest`, `PiecesTest`, `OldMemosTest`, `SavedTextsTest`, `ManualTest`, and the tests' helpers | As strict. They follow new advice or signatures, or wait for the page. |
