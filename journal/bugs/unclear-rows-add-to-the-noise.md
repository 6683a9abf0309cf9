# A blurred count could be more than 12 off

- **Found by** a model reading [the fix for unclear concepts](blurred-count-takes-one-concept-for-two.md).
- **How it showed.** A `counts` token got 90 where the truth was 102 or 103. Up to three patients stay below the secret number that refuses a query, and the noise already took all 12.
- **Cause.** Nothing allowed for them. Each kind of unclear row, and each snapshot of `newSince`, also had three of its own.
- **Fix.** They are summed before the comparison. For a query whose text could meet such rows, a count that is over 9 off moves one step back. That rests on the text alone, so it tells of no row.
- **What we rejected.** Narrowing the noise by the number of such patients would tell that number.
- **Cost.** Those queries lose the tails of their noise, and some are refused sooner.
- **Test.** `UnclearConceptsTest`, and `DisclosureTest.theNoiseLeavesRoomForThoseWhoMayBeMiscounted`.
