# An index date came from an event that was no match

- **Found by** a model testing the planner.
- **How it showed.** With two events at one instant on different local dates, the export and the breakdown took the date of the one that failed its guard.
- **Cause.** `Outputs` looked for any shifted event of the first step's selector at that instant.
- **Fix.** The matching rows carry their own local dates, and `Outputs` is gone. Of several that match at one instant, the earliest date counts.
- **Cost.** See [ITS END](its-end-a-day-late.md).
- **Test.** `LocalDatesTest.theIndexDateIsNotThatOfAnotherEventAtThatInstant`. The random tests now compare index dates and periods' dates with the reference; before, any event at that instant would do.
