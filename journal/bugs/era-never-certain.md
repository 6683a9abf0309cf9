# Nobody during an era was certain while a site was missing

- **Found by** a model reading the planner.
- **How it showed.** `a AND DURING (b JOINED WITHIN 30 DAYS)` had no certain member whom a missing site knows. The bounds were true, but wider than promised.
- **Cause.** Joining can move a period's start, so the planner took it for non-monotone even where only what the period holds is asked. Without `BY DAY` it was so: a joined period has one end, and a date alone could replace a time that held more in another zone.
- **Fix.** Periods that are read as spans are united with their gap, and keep every end, as overlapping spans do. A clipped period is still joined first, and stays non-monotone.
- **Cost.** A row for each entry in place of one for each period, at the merge. Speed not measured.
- **Test.** `LocalDatesTest.whoIsDuringAnEraIsCertainWhileASiteIsMissing`.
