# A copy of a Delta table without its last commit undid that commit

- **Found by** a model following the testers' leads.
- **How it showed.** `--replace` brought back 65 in place of 6.5, though the source had loaded the commit that mended it.
- **Cause.** Such a copy is a sound older table, and the source did not remember how far it had got.
- **Fix.** The folder notes each Delta table's last commit, by a hash of its first. A copy that ends earlier stops.
- **Cost.** Going back on purpose needs `--yes`. A first load, or one after the folder is lost, cannot know.
- **What was weighed.** Going by the table's name would stop each month where the table is made anew, and its log starts again.
- **Test.** `PartForWholeTest.andACopyOfADeltaTableThatLacksALoadedCommit`.
