# A MEDS stay lost its discharge away from UTC

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** In New York, an admission at 21:00 with a discharge on the next date had no end.
- **Cause.** `StayRows` sorted by instants, and a date alone has that of midnight in UTC.
- **Fix.** Rows sort by local date, and a date alone comes first on its date, as it did in UTC.
- **Cost.** None measured. A discharge that is a date alone still ends no timed admission of the same date, unless they share an id.
- **Test.** The case `meds-stay-by-local-date`.
