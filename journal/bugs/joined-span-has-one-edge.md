# A joined span held less than its parts

- **Found by** a model that traced the differences from an independent brute force on dates.
- **How it showed.** A stay is dated to 31 December, and an overlapping one ends on 1 January at 00:30-05:00. An event on the 31st at 23:00-08:00 was `DURING` them. It was not once they had any `CLIPPED`, and never `IN THE SAME SPAN`.
- **Cause.** Both went by the latest end alone. Of a time and a date alone, each can hold what the other does not. Starts that were clipped to a date had the same fault.
- **Fix.** A clipped period is asked together with its clipped parts. A limit from a span has a time of each kind, and a row may meet either.
- **What failed.** Clipping the united spans held the evening before the first date, since uniting forgets which starts were dates alone. Then a part that ended on the last evening held the next date alone, which the brute force found. Parts that end after the last date's last second in UTC are now left to the joined period.
- **Later.** Such a stay alone [held the next date too](clip-holds-the-next-date.md).
- **Cost.** Without `BY DAY`, up to twice the rows under a clip, and two more look-ups for each `SAME SPAN`; not measured. Plans have two more fields.
- **Test.** `LocalDatesTest.aClipThatCutsNothingLeavesWhatAJoinedPeriodHolds` and `theSameSpanHoldsAllThatItsPartsDo`.
