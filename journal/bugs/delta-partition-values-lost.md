# A Delta table lost partition values that its folders did not name

- **Found by** a model testing input formats.
- **How it showed.** With random folder names, a table partitioned by unit had no units.
- **Cause.** Only the paths of the log were kept.
- **Fix.** A `TablePart` has the log's `partitionValues`. MEDS's shards get their partitions too.
- **Cost.** The ids of such rows change; see [the ids of 0.2.0](ids-of-0-2.md).
- **Test.** The case `delta-partition-values`.
