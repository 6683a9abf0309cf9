# `--zone` did not apply to wall times in Parquet's INT96

- **Found by** a model testing input formats, as a lead; another showed it.
- **How it showed.** 14:30 in New York, written by Arrow with INT96 timestamps, was stored as 10:30 there, with exit code 0.
- **Cause.** INT96 does not say whether it is an instant, and was always taken for one.
- **Fix.** It is a wall time if the footer's Arrow schema gives the column no zone, or names Impala as the writer. Cloudera's manual says that Impala stores times verbatim, and Hive and Spark as UTC.
- **Cost.** The ids of such rows change under `--zone`; see [the ids of 0.2.0](ids-of-0-2.md). An Arrow file that was written without its schema is still read as UTC.
- **Test.** The case `parquet-wall-times`. Arrow wrote its files, and two had the writer's name changed; no file of Impala's own was tried.
