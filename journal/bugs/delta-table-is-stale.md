# A Delta table loaded rows that its last commit had removed

**Found by** a model that read Delta's protocol beside the code.

**How it showed.** A result of 65 had been mended to 6.5. The load saved 65 and exited with 0. In one table the commit was only staged, under `catalogManaged`. In another its file was missing, though `_last_checkpoint` named it.

**Cause.** The replay never read the `protocol` action, and looked for gaps only between the commits that were there.

**Fix.** `DeltaLog` allows only known reader versions and features. It refuses a log in which any file names a later version than the last commit: a checkpoint, a checksum, a compacted range or a staged commit. It refuses an empty commit too.

**Cost.** A copy that lacks its last commits and every trace of them still reads as the older table. Its newer data files look like those of a failed write, which the protocol says to ignore.

**Test.** `WholeInputTest`.
