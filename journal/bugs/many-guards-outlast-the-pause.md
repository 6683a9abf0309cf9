# Many guards let a `counts` token time an ordinary patient

- **Found by** a model testing [the pause](time-tells-of-one-patient.md).
- **How it showed.** One patient of 300 events had a rare code. `"RARE" SINCE date AND ANY OF (…)` with 600 guards took a median of 466 ms if that patient passed the filter, and 306 ms if not, on three sites of one busy machine. It was slower in 15 of 15 pairs, and with one guard in 9. With 1,000 guards, halving found the exact date in 90 queries, twice. With a fixed threshold and 30 queries it failed twice.
- **Cause.** The pause is at most 100 ms for every query, but the asker chooses how much work one patient takes.
- **Fix.** The pause is multiplied by the plan's operators over 32, so a longer text gains no signal against the noise. A query that is asked again after a wait pauses too.
- **Rejected, not built.** A ladder of reply times. The asker can add work on common codes until the query sits on the edge of a rung.
- **Cost.** About 1.6 ms for each operator on average. Past 1,440 operators the default time limit is refused, and that counts as a query. Not measured on ATLAS definitions.
- **Left.** The work on a very large patient, which the manual states as a limit.
- **Replaced test.** `BlurredWorkTest` compared the work with the deviation of the fixed pause, and now with that of the plan's pause, on the same query and data. `BlurredPauseTest.aLongQueryPausesLongerAndNeedsTheTimeForThat` shows that the gateway takes it.
