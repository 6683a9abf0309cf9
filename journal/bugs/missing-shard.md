# A table was loaded without one of its shards

- **Found by** a model mending the readers, from the code.
- **How it showed.** `00000-of-00003` and `00002-of-00003` loaded with exit code 0, and under `--replace` the middle shard's rows were retracted.
- **Cause.** The names were only matched, never counted.
- **Fix.** `Shards` counts each series, for a table's shards, a folder's parts, MEDS, FHIR, and event files that replace a source.
- **What failed.** The first fix left out FHIR and event files, which a model testing it found. It also took shards with a timestamp each for separate series. The second counted FHIR's files only if their names ended in `.ndjson` or the like, which another model found; now all that are read count. It also took `icu2` and `icu3` for one series, so only four digits or more are a timestamp.
- **Cost.** Loading one shard on purpose needs another name. Shards that give no total, such as BigQuery's, cannot be checked.
- **Test.** `WholeInputTest.aMissingShardStopsTheLoad`, `soDoesOneOfFhirUnderAnyName`, and the case `missing-shard`.
