# `CLIPPED` kept an entry of the day after

- **Found by** a model testing queries.
- **How it showed.** A drug on 2021-01-01, a date alone, lasted until a bleed at 2020-12-31T21:00-05:00. `CLIPPED TO "2020-12-31"` kept it. By the same mistake, `CLIPPED FROM "2021-01-01"` lost it.
- **Cause.** The clip tested only the end's local date against both limits, as if it were never before the start's. The reference did the same.
- **Fix.** The start's date counts too, as it does in the export.
- **Test.** `LocalDatesTest.aClipGoesByTheEntrysDateWhereItsExitHasAnEarlierOne`.
