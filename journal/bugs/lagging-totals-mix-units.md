# A `counts` token got a count over mixed units while the totals lagged

- **Found by** a model that was asked whether the remainder of [an earlier fix](gateway-without-totals.md) could give a wrong answer.
- **How it showed.** A site of a million events had `LAB` in g, and took 100 patients' results in mg. An admin's `"LAB" > 5` was refused for its units, while a `counts` token got 95. `"NEW:*"` counted 100 and was listed as unmatched. No fault was needed, and on an old snapshot it lasted.
- **Cause.** The gateway chose from its latest totals which codes and units the sites were asked about.
- **Fix.** The probes keep the query's own codes and prefixes, without its filters and numbers (`BlurredProbes`). Each site finds what is common on the snapshot, by merging its sorted series (`CommonSeries`). Answers no longer use totals, so the wait for them, the refusal and the second run are gone. So is the lead that a second run kept the first one's members charged, and the limit of 1,000 codes for each check.
- **Cost.** A site reads a probe's series until it has 21 patients, and all of them if what is asked is rare. On that site, with 60,000 codes, three queries of wide prefixes took 0.04 to 0.15 s, against 0.2 to 0.9 s before; the machine's load differed. The records of a plan are at version 6.
- **Test.** `LaggingTotalsTest`, `BlurredProbesTest`, and `StoreModelTest` against plain lists.
