# A site whose disk was full could not be backed up

**Found by** a model testing disk faults.

**How it showed.** With 512 KiB free, a backup of 3 KB got 503, though the changelog said that it needs no free disk.

**Cause.** A backup is a new checkpoint, and none was tried below the reserve.

**Fix.** It is tried, from the reserve. It links the segments and writes only the rest, and fails cleanly if even that does not fit.

**Cost.** Such a backup uses some of the reserve.

**Test.** `LargeFileTest.aBackupTakesNoRoomAndAFullDiskIsNamed`, which had demanded the refusal.
