# A patient with no match was counted under two ALL WITHINs

- **Found by** a model testing the exactness of the query path.
- **How it showed.** `("a" OR ("c" THEN "d")) THEN WITHIN 2 DAYS ("x" THEN "y" ALL WITHIN 5 DAYS) ALL WITHIN 17 DAYS` held a patient whose one way broke the inner limit and whose other broke the outer. It took attrition, more than four branches or an exit, so one snapshot gave two counts, and the export failed with 500.
- **Cause.** `Lowering.unite` joined the branches of an OR while only one limit was open. The outer start that it carried then no longer rose with the step, and a limit that opened later took its best start from another match.
- **Fix.** Branches stay apart where a further limit will open inside the one that is open, and equal ones are merged. That alone doubled the plan with each OR, and a dozen were refused. So an inner limit around a plain chain needs no branches: the starts that reach one end form an interval among those that reach any, and `chainInsideLimit` takes the best outer start in that interval.
- **Cost.** Such a chain is swept once in each direction. Where the inner limit itself holds an OR of sequences or a third limit, the plan still doubles with each OR, and is refused as `too_costly` past 200,000 operators. Speed not measured.
- **Test.** `NestingTest.twoLimitsBoundOneAndTheSameMatch`, `orsAroundAChainWithItsOwnLimitDoNotMultiply` and `aChainWithItsOwnLimitBetweenOrsAgreesWithBruteForce`. `RandomQueriesTest` now draws this shape, and its test of attrition fails on the old planner.
