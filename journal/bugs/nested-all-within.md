# A patient with no match was counted under two ALL WITHINs

- **Found by** a model testing the exactness of the query path.
- **How it showed.** `("a" OR ("c" THEN "d")) THEN WITHIN 2 DAYS ("x" THEN "y" ALL WITHIN 5 DAYS) ALL WITHIN 17 DAYS` held a patient whose one way broke the inner limit and whose other broke the outer. It took attrition, more than four branches or an exit, so one snapshot gave two counts, and the export failed with 500.
- **Cause.** `Lowering.unite` joined the branches of an OR while only one limit was open. The outer start that it carried then no longer rose with the step, and a limit that opened later took its best start from another match.
- **Fix.** Branches also stay apart where a further limit will open inside the one that is open. Equal branches are merged. An exact way with no branches exists, since the starts that reach an end form an interval among those that reach any, but it needs a pass in each direction and was not built.
- **Cost.** The plan doubles with each OR of sequences before such an inner limit, as it already did inside two, and is refused as `too_costly` past 200,000 operators. Speed not measured.
- **Test.** `NestingTest.twoLimitsBoundOneAndTheSameMatch`. `RandomQueriesTest` now draws this shape, and its test of attrition fails on the old planner.
