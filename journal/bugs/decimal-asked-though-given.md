# The first delta after the upgrade stopped for `--decimal` though it was given

- **Found by** a model reading the fixes of the readers.
- **How it showed.** Rows that 0.4.0 kept had `1,250` and both marks. Every delta stopped, whatever its options.
- **Cause.** Kept rows keep their own options, and were weighed as if they were the delta's.
- **Fix.** They are weighed first and apart, as an earlier load. `--decimal` settles them only if they are in doubt, so a delta's option does not turn texts that their own export settled. No cost.
- **Also.** A run on the real 0.4.0 showed that kept cells never objected. A comma in one now does. A point cannot, since it may be Parquet's.
- **Test.** `LaterEvidenceTest` and `UnnotedRowsTest`.
