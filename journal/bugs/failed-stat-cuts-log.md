# A failed stat was taken for a missing file

- **Found by** a model testing suspected losses.
- **How it showed.** One `stat` of an attachment failed as each replica started. Each cut its log there for good.
- **Cause.** `Files.exists` and `Files.isRegularFile` give false on any error.
- **Fix.** `Disk.exists` is false only if the system says that there is no such file, and throws otherwise, so the start fails and is tried again. It replaces those calls wherever the module acts on the answer. The same mistake could skip the deletion of a revoked identity, take the whole log for gone, and leave a file out of a checkpoint or a backup.
  Ratis reads its vote and its list of members in the same way, so its reading is compared with ours before it starts.
- **Cost.** None known.
- **Test.** `PassingErrorTest.aFileThatCannotBeReachedAtAStartIsNoDamage` makes twelve files and folders unreachable in turn. `EveryFileCallTest` fails Ratis's own reading.
