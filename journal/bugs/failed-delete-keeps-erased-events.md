# After one failed deletion, erased events stayed on disk

**Found by** a model testing storage.

**How it showed.** One `unlink` of a replaced segment failed. The erasure exited 0, and the file stayed until a restart.

**Cause.** The failure came after the swap, and nothing remembered the file. Files of names and scratch folders had the same gap.

**Fix.** `Deletions` remembers what would not go. The eraser tries again, and confirms nothing until all have gone.

**Cost.** A file that can never be deleted holds up every erasure. The node's log names it.

**Test.** `PurgeTest.anErasureIsNotDoneWhileAReaderOrAFailedDeletionKeepsAFile`.
