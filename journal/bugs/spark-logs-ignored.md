# Files that Spark never committed were loaded

**Found by** a model that checked Halvern against its libraries and formats.

**How it showed.** A table's folder had a file of a failed or overwritten job, whose patient was counted.

**Cause.** Databricks's markers and `_spark_metadata` were known only as files to pass over.

**Fix.** `SparkLogs` leaves out what they rule out. A stream whose log or files have a gap is refused, and so is a table with no committed file.

**Cost.** Each folder is listed once more. The logs in the tests are written by hand; no Spark was run.

**Test.** `SparkLogsTest`.
