# A delta's date alone lay before the previous evening's ward

- **Found by** a model testing the clients and loaders, by loading random patients at once and in three parts.
- **How it showed.** A FHIR ward with no code began or ended at 21:00-05:00. One load put the next date's result after that, while a delta left it at 00:00 UTC, two hours before.
- **Cause.** The ward's [memo](ward-with-no-code.md) placed only its own visit's dates, its stay's discharge and a death.
- **Fix.** `WardTimes` shows the ordering an event for the memo's start and end, and finds its patient by its stay. A ward that comes or goes moves stored dates on and back. With the tester's seed, 2 of 1,500 patients differ, where 16 did.
- **Cost.** A FHIR delta reads the source's memos of wards once more, and its stays if it changes a ward. It holds the names of its patients' stays. Not measured.
- **What is left.** [Rows of which nothing is stored](delta-misses-some-wards.md).
- **Test.** The case `delta-follows-ward-of-the-eve`.
