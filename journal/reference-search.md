# A brute force that can finish

## The problem

The reference is the yardstick for the engine, so it should be the language's definition and nothing more. It must also check the patients
on whom the engine is most likely to be wrong: those with 200,000 events, under queries of 60 steps.

## Both were built

**Listing every match** (`AllMatches`, in the reference's tests) is the definition word for word: sets of (start, end), joined by nested loops.

**Searching backwards** (`Search`) tries every instant of every step once, from the last step to the first, and keeps the instants from which
the rest can be matched. The earliest one left at the first step is the index instant. Two things need more than a set of instants:

- Bare BEFORE IT ties two steps together. For a fixed earlier instant the count between them only grows with the later one, so the guard
  just narrows the range in which the next step is looked up.
- ALL WITHIN ties a first step to a last. Each instant keeps when the spans around it can end, and an earlier end is never worse. With spans
  inside spans the two ends can pull apart, so it keeps every combination that no other beats.

Going forwards was considered and not built: the index wants the earliest start while a span wants the latest, so even a single span would need pairs.

One patient with an event every hour, and every event in every step, each link WITHIN 300 DAYS (Temurin 25, AMD EPYC, a load average of 28 from other
work; the median of three runs, or one run for 60 steps):

| events | steps | listing | search |
| --- | --- | --- | --- |
| 100 | 3 | 64 ms | 2.4 ms |
| 200 | 3 | 343 ms | 0.6 ms |
| 400 | 3 | 4,400 ms | 0.8 ms |
| 200,000 | 3 | not tried | 126 ms |
| 200,000 | 60, with a count between each pair | not tried | 2.6 s |
| 200,000 | the same, under ALL WITHIN | not tried | 7.1 s |

## Why both stay

The search is the product's reference, since listing is already too slow at the size of an ordinary patient. But the search has an argument
in it, so `ReferenceTest` holds it to the listing, on membership and index, over 30,000 random pairs of query and timeline. They have never differed.

## What went wrong

- The first generators gave too few members to be a good test: 5,882 of 40,000 pairs, 15%. The test demands 20% and failed.
  Longer timelines and fewer `=` comparisons brought it to 6,326 of 30,000, 21%.
- The last row first took 12.8 s. Uniting two endings copied a list even when one simply beat the other, which is the usual case.
- For a birth at noon on 29 February, the reference first raised the age at midnight on 1 March and the matcher's design at noon. Both
  readings of "completed years" are defensible; noon was kept, and `extensions.json` has the case.
