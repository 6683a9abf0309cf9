# OMOP's cohort table had rows that overlapped

- **Found by** a model trying faults that users have reported of other systems.
- **How it showed.** Two emergency visits on one date were two identical rows.
- **Cause.** Periods were cut to dates, and nothing joined those that then met.
- **Fix.** `Period.joinedByDate` joins them for that format.
- **Cost.** Such a table can have fewer rows than the breakdown has periods.
- **Test.** `omop-rows-share-a-date.case`, and `LocalDatesTest`.
