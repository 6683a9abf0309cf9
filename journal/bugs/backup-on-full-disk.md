# A site whose disk was full could not be backed up

**Found by** a model testing disk faults.

**How it showed.** With 512 KiB free, a backup of 3 KB got 503, though the changelog said that it needs no free disk.

**Cause.** A backup is a new checkpoint, and none was tried below the reserve.

**Fix.** It is tried, from the reserve. It links the segments and writes only the rest, and fails cleanly if even that does not fit.

**That was not enough.** A model testing the fix filled the disk to its last byte. Now a replica that cannot make the checkpoint sends the last one, the applied entries after it and their attachments, and writes nothing. A restore puts them back as a checkpoint and a log.

**Cost.** The first try uses some of the reserve. A backup of the second kind has format 2 and holds the log's tail in memory. It is cut off if room returns and a new checkpoint replaces its files, and it holds a source whose erasure the full disk kept from being logged.

**Test.** `LargeFileTest.aBackupTakesNoRoom`, `aDiskThatTakesNoByteIsBackedUpAndRestored` and `aBackupThatAFullDiskPreventsNamesTheDisk`.
