# A member whom no missing site could take away was counted as undetermined

**Found by** the fault checker, once its rule on tight bounds was restored. It had been told to demand no certain member of any query with `NOT`, `AT MOST`, `FIRST`, `LAST` or `AGE`.

**How it showed.** With a site missing, `"S" THEN ("A" OR LAST "B")` was certain of nobody whom that site knew, even those with S and then A. In one seed 30 of 1,811 incomplete answers were looser than the manual says. All bounds were true.

**Cause.** A pattern was certain or not as a whole. ORs at the top, and a few ORs of sequences, were split into patterns of their own, but not an OR inside a step, more than four ways, or the stages of attrition.

**Fix.** `SureMatches` gives the pattern less the branches that more events could undo, and the plan has it beside the whole. It has fewer matches whatever it drops, and whether it is certain is still decided by `Polarity`, so a mistake in it cannot add a member.

**Cost.** Such a query has one more unit, also when no site is missing. `maxCount` adds the bounds of the two. Neither was measured; the benchmark has no such shape.

**What stays.** No match with `AGE` is certain, since the missing site may know the birth more exactly. There the old rule was wrong.

**Test.** `CertainMembersTest`, and the checker's `incomplete-tight`.
