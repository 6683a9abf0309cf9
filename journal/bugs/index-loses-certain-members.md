# Asking for the index lost certain members

- **Found by** a model testing the planner, in a fuzz run with a site down.
- **How it showed.** `"PERSON:birth"` had a `certainCount` of 50, and of 0 with `index`. The bounds stayed true. A new property of the random tests showed the same for `FIRST (a AND DURING b)`.
- **Cause.** Whoever has a match has a first one, and whoever has a birth has one that does not yield, so a count plans a simpler pattern that nothing can undo. The index needs the whole pattern, and its verdict was used for the count too. [Periods](periods-lose-certain-members.md) had the same mistake, and were mended alone.
- **Fix.** The count is planned apart wherever it takes less than the index and has a monotone part.
- **Cost.** Such a query with an index decides its pattern twice. Not measured.
- **Test.** `StrayEventsTest.certainMembersAreMembersAndTheSameWhateverElseIsAsked`, for every output and attrition.
