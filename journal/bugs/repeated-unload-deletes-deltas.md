# The manual's steps after a restore deleted deltas

**Found by** a model testing 0.6.0.

**How it showed.** A source was unloaded, loaded again and given two deltas. After a restore from before the unload, the manual said to unload it again. That deleted the kept rows, and the first delta never came back.

**Cause.** An unload deleted the folder whatever it held. Without the unload the newest load was refused, since the folder had forgotten the rows that the restored site had.

**Fix.** An unload stops if a site is behind a load that it had acknowledged. Such a site is no stranger to the folder any more, so the newest load with `--yes` sends it all rows. If it has lost an unload, they replace every table of the source. The first try lacked that, and left the unloaded Encounters in place.

**Cost.** A whole extract after such a restore now keeps the kinds of visits that the folder knows, where it used to stop.

**Test.** `LoadAfterLossTest.aRepeatedUnloadDoesNotDeleteTheLoadsThatFollowedIt`, and the restores of `RecordsStory`.
