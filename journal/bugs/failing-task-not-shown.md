# `status` did not show a background task that failed at every turn

- **Found by** the model that made such tasks outlive their failures, by reading.
- **How it would show.** A replica whose eraser or compaction always failed would say so only in its log.
- **Fix.** After three failures in a row, `status` names the task until it succeeds. It costs nothing.
- **Test.** `ChoreTest`. No way is known to make a real replica's task fail for good, so it was not seen on a cluster.
