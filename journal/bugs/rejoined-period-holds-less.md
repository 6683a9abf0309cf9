# A period held less once it was joined or clipped again

- **Found by** a model testing clips with pairs of queries that must agree.
- **How it showed.** A stay is dated to 31 December, and an overlapping one ends on 1 January at 00:30-05:00. Their period held the 31st at 23:00-08:00, but not after a further `JOINED WITHIN` or `CLIPPED`.
- **Cause.** As an entry, the inner period has [one end](joined-span-has-one-edge.md).
- **Fix.** Where entries are periods that last until their own ends, the outer spans also have all that the inner ones hold.
- **Cost.** Without `BY DAY`, more rows in such spans; not measured.
- **Test.** `LocalDatesTest.periodsThatAreJoinedOrClippedAgainHoldAllThatTheyDid`. One model changed both the engine and the reference.
