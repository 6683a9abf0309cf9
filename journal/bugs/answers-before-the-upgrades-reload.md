# Answers before the upgrade's reload were silently short

- **Found by** asking on a folder of 0.3.0 between the upgrade's start and its reload.
- **How it showed.** `IN THE SAME VISIT` lacked the patients whose visit was split, in a complete answer with no note. The same holds for every change in how rows are read.
- **Cause.** Only the manual knew that data sets must be loaded again.
- **Fix.** A site tells each query whether its version may have data sets as an earlier release read them (`EarlierDataSets`). The answer's first note names those sites, and `status` lists the sources. Snapshots from before the reload keep the note.
- **What was rejected.** Refusing would stop every query for the hours of a reload, and old snapshots for good. The sites' totals would carry the fact with no new message, but they lag by minutes.
- **Limits.** Rows of 0.1.0 are looked for among about 4,096 of each segment, since only their ids on disk tell them. A snapshot loses the note if its old data sets are unloaded instead of replaced. An export that an earlier release loaded under a `--source` counts as a data set, until it is replaced too.
- **Cost.** One scan for each old source after a start, which ends at the first row of a data set. Not timed.
- **Tests.** `VisitsOfEarlierReleasesTest`, and `KeptFolderTest` for folders that need no note.
