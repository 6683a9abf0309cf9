# Joining loses the date of an entry whose exit lies on the evening before

- **Found by** a model testing periods, with the rule that an entry's date lies in some period.
- **How it showed.** A drug is dated 1 January, and the next bleed is on 31 December at 21:00-05:00, two hours after that date's 00:00 UTC. `LASTING UNTIL THE NEXT` bleed, clipped from 1 January, keeps the patient. With another dose a month earlier, it drops them.
- **Cause.** Such a period holds its date only by its start. `Clipping` knows that, but `Utmost.reachLatestDate` reads only the ends of the periods that it joins. The reference does the same.
- **Fix.** A part's start counts as an end, if its date is later than all the ends' and than the joined start's. See [the rules for edges](../comparing-edges.md).
- **Wrong guess.** Moving only the winning end up to that date lost the instant of a timed end, where a date alone had won.
- **Cost.** One more pass over dated periods; not measured.
- **Test.** `LocalDatesTest.soDoesTheClipOfAJoinedPeriod` and `aJoinedPeriodReachesTheDateOfEachEntry`.
