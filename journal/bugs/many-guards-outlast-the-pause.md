# Many guards let a `counts` token time an ordinary patient

**Open.**

- **Found by** a model testing [the pause](time-tells-of-one-patient.md).
- **How it showed.** One patient of 300 events had a rare code. `"RARE" SINCE date AND ANY OF (…)` with 600 guards took a median of 466 ms if that patient passed the filter, and 306 ms if not, on three sites of one busy machine. It was slower in 15 of 15 pairs, and with one guard in 9. With 1,000 guards, halving found the exact date in 90 queries, twice. With a fixed threshold and 30 queries it failed twice.
- **Cause.** The pause is at most 100 ms for every query, but the asker chooses how much work one patient takes.
- **Not tried.** A pause that grows with the plan, or charging the daily limit by its size. Either needs measuring on ATLAS definitions, which have as many guards.
- **Test.** `BlurredWorkTest`, marked. It times the engine alone, so a fix in the gateway needs a test there in its place.
