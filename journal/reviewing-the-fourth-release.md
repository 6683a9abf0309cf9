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
