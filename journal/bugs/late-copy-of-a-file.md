# A paused replica saved a file again after its `unload`

- **Found by** a model checking a record of requests against the promises.
- **How it showed.** A replica was paused during `load FILE`. The load succeeded by another, the file was unloaded, and the paused replica then saved it again with no client running. A file of three rows did the same through a paused leader.
- **Cause.** A file with no `--source` named no generation, since adding is harmless to repeat. It is not once the file can be unloaded, which leaves no trace of its ids.
- **Fix.** The command names the source that its rows carry, that source's generation and a change id. A large file carries them in its staged load, a small one in its write, and the log judges both by the rule of named sources. Such a load does not move the generation, so a site keeps no entry for each file.
- **Cost.** One more request before each file, to read the generation. It shares format 3 with [the repeated replace](repeated-replace-or-unload.md).
- **Test.** `RacingLoadsTest.aLateCopyOfAFileDoesNotUndoItsUnload`, for both sizes.

Sending every file by the route of named sources was considered. It would have given each file of a few rows a segment of its own.
- **What a lead showed.** A plain file's change was remembered under no name, so after 4,096 later ones its repeat could be told that nothing was saved. It is now told that the outcome is no longer known (`SiteStateTest.norIsAPlainFileWhoseSourceHasChangedSince`).
