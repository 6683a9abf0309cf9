# A chain of ORs was refused only with index dates

- **Found by** a model testing the planner.
- **How it showed.** Sixteen steps such as `(("b" AND NOT "x" BEFORE IT) OR ("c" AND NOT "x" BEFORE IT))` were counted at once, but refused with `index` and in every export, for an `ALL WITHIN` that they did not have.
- **Cause.** Matching backwards, states with a pending guard were never united, so they doubled with each OR.
- **Fix.** States with the very same pending guards are united.
- **Cost.** None known.
- **Test.** `NestingTest.orsThatCountBetweenStepsDoNotMultiply`.
