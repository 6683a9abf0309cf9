# A blurred token got past the refusals of inexact ATLAS definitions

- **Found by** a model testing the clients and roles.
- **How it showed.** After ten corrected codes at each of four sites, a count of distinct concepts gave a `counts` token 40 where the truth was 0. Other tokens were refused. The refusal for cells that may be 0 or empty had the same hole.
- **Cause.** Both rested on probes that, for this token, see only what is common under one code at one site.
- **Fix.** `ConceptChecks` also asks each site how many patients have such rows under any code. The gateway refuses once the sum reaches a secret number from 2 to 4. The probe names no code of the query, so the refusal is the same for a rare code as for an absent one, and the number can be low. A row corrected to `OMOP:concept_id` no longer counts against this token.
- **Cost.** That token is also refused for rows that its definition does not read. Each site reads those kinds of rows for such a query.
- **What we rejected.** Summing over the query's own codes would let two lists differ by one patient. Refusing on any one row would tell of that row.
- **Limit.** Up to three patients can still be miscounted, and [the noise leaves room for them](unclear-rows-add-to-the-noise.md).
- **Test.** `RareAtEachSiteTest.rowsWithoutIdsAreRefusedWhicheverCodesAreAskedFor`.
