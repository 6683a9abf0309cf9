# Reviewing the last changes before 0.4.0

A model that wrote none of them looked for wrong cohorts, losses, broken upgrades and weaker tests. The ledger's changes were left out.

## Tests without their change

| Taken out | What failed |
| --- | --- |
| The stand-in, and passing over erased patients | All five new cases of `ErasedKeptRowsTest` |
| The gate in `Mended` | Three of four formats in `OldRulesFenceTest` |
| Catching release 0.1's refusal of `<5` | That rule in `FhirRulesTest` |

All pass with their change.

## Erased patients in FHIR deltas

All three were [mended later](merges-of-erased-records.md).

- **A member is missed.** A is merged into B, and B is erased and later merged into C. A new resource of B then counts for C. One of A does not. This is open.
- **A needless stop.** A delta that names an erased patient by identifier, or dates their resource by age, stops and saves nothing. This is open.
- **An erased id that was merged away** leaves the cohort right. By the code it stays in the kept rows. Our test failed before it looked there, since it expected one run of rows and found two.

## Only read

We found no fault in `ControlRow`, the fence around old rules, the check of a delta's hierarchy, the guess at a breakdown's cost, or nodes that state their release.

Brute force means the same as before. Its rows are sorted by start, it cuts only windows that compare those starts, and no verdict changes past a count's limit plus one.

Clients of 0.2.0 can no longer read a binary export. The changelog says so.

## A second review, of the changes after 47cc69f4

It found no wrong cohort, loss or leak. It ran 897003e1 on two sites with one replica each, and without TLS.

| What was run | Outcome |
| --- | --- |
| Ten cohorts of 0 to 500,000 members, with the years 1 to 9999. Pseudonyms had quotes, line breaks, formulas, emoji or 256 letters | JSON, the command, Python and R gave the input's rows. `unzip` and `zipfile` read each export, and its hash matched. |
| All 699,326 of those patients through the Java client | Members and index dates equalled the JSON. |
| Packed answers by role, with and without a missing site | Only those who may see members got them. |
| 450 families of five FHIR records, with random merges, erasures and corrections in four deltas, and then a whole export | The stored observations matched a model after every load, also when dealt or with local ids. |
| 150 such families, first loaded and merged by release 0.3.0 | The same after the upgrade. |
| 200 OMOP visits, corrected and refreshed twice by 0.3.0 | That left 131 whole, and the reload gave 200. Answers had the note until then, and the old snapshot kept it. |
| An event file and a dealt data set, behind two slow loads | Both waited about 166 s and were saved. |

**One fault was found.** `unload` did not wait its turn at a busy site. It gave up after 122 s and said that no replica could be reached. It had removed nothing. It was an ordinary call with a limit of 60 s, and now waits as a load does. Only a mock tested that fix.

We only read the changes to a merge's pin, a plan's charge, refusals in a burst, the tail's latest event and a load's garbage, and found no fault. No test checks that a query which is stopped after it has started gets no refund.
