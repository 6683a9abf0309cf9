# A query with a huge unit kept every site busy after its refusal

- **Found by** a model testing the core.
- **How it showed.** A `counts` token used a unit of 800,000 characters in 20,000 comparisons. Nobody got a count for the 49 s that were watched.
- **Cause.** That token's probes filter the tail's rows in a loop of their own, which never checked for cancellation. Each comparison normalized the unit again.
- **Fix.** `FilterResolver` checks, so no caller can forget. A unit has a limit, which bounds the work for one row.
- **Cost.** One more check for each filtered row of the tail, which was not timed apart.
- **Test.** `CancelledFilterTest` and `LimitsTest.units`.
