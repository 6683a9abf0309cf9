# Giving DuckDB its best shot

## The problem

A ratio against DuckDB means nothing if its SQL is poor. The plan was ASOF joins for every gap and guard,
since they are never quadratic. But an ASOF join sorts both of its sides, and an everyday query has a few
events for each patient, for which a hash join with the window as a filter might do.

## What was tried

Four generators, all tested against the reference: range joins, ASOF joins of whole selectors, ASOF joins
narrowed by a semi-join to the patients matched so far, and the same with ties merged first.

One query of each shape on 100 million synthetic events, DuckDB 2.0.0, in milliseconds, cut off at 4 s.
The 32 cores were shared with other work (load 20 to 36), so only large differences count.

| Shape | Range join | Narrowed | Narrowed, distinct | ASOF |
| --- | --- | --- | --- | --- |
| drug-then-outcome | **71** | 140 | 193 | 144 |
| statin-liver | **39** | 121 | 81 | 72 |
| readmission | **38** | 100 | 139 | 86 |
| drug-then-any-lab | **62** | 187 | 340 | 921 |
| no-lab-follow-up | 614 | 343 | **180** | 798 |
| polypharmacy | 1,064 | **232** | 302 | 779 |
| list-to-list | over 4,000 | 2,132 | 1,331 | **630** |
| steps-60 | 3,325 | **1,278** | 2,532 | over 4,000 |
| dense-negation | over 4,000 | 441 | 757 | **363** |

Each of the four wins somewhere, and each loses by three times or more somewhere else. Narrowing looked
like a sure gain, and on most everyday shapes it was slower than plain ASOF. ASOF alone would have
flattered Halvern about twofold on the shapes above that are everyday, and fifteenfold on
`drug-then-any-lab`.

## The choice

The peer keeps all four, and picks one for each shape on untimed queries. That is more than a user
would get from one generator, and so a harder yardstick.
