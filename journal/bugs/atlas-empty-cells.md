# ATLAS gave rows for an empty type or visit end

- **Found by** a model running studies as a researcher would.
- **How it showed.** A diagnosis with no type passed `ConditionTypeExclude`, and a stay with no end lasted to the end of observation. In SQL both are null.
- **Cause.** An empty type was stored like 0, and an empty end as open or as none.
- **Fix.** The tags `empty_type` and `empty_end` mark those rows. They fail an excluded type, a test of the visit's end or length, and an exit at that end.
- **Cost.** None measured. Such a visit [as an entry](atlas-visit-without-end.md) took a second fix.
- **Test.** The case `atlas-odd-rows`.
- **What failed.** Dropping such entries after the limits failed: only a selector takes a filter, and after `FIRST` it would add a row to the attrition.
