# Two copies of one folder passed for most of its group

- **Found by** a model testing [the wait for removed nodes](removed-majority-returns.md), on separate processes.
- **How it showed.** A stopped ledger follower's folder was copied to two new nodes, which replaced the ledger in `cluster.yaml` while the other two old nodes ran on. A site with the new file acknowledged a write, and a gateway with the old one gave a complete answer without it.
- **Cause.** Renamed folders did not wait for removed nodes once most of their group's logs were at hand. A folder with a checkpoint and no log did not wait at all, since it was taken for a restored backup.
- **Fix.** Renamed folders have no exception, at sites or at the ledger. Only a folder that `restore` has marked is a backup.
- **Weighed and dropped.** Counting distinct seats still lets copies of two nodes form a group while their originals run. Counting only folders that were moved, by their anchor files, is fooled by a cloned volume.
- **Cost.** A group whose nodes are all renamed at once stops, and names the old ones to put back. They can be empty. The manual never offered that rename.
- **What no node can see.** Copies that start under the *old* names at new addresses look like replaced machines. The runbook's first step for that is to stop the old ones for good.
- **Tests.** `ResizedGroupTest.copiesUnderNewNamesDoNotStandForTheirGroup`, `aCopyThatLacksItsLogIsNoBackup` and `aGroupThatWasRenamedAtOnceGoesOnUnderItsOldNames`. They replace `aFolderUnderANewNameWaitsForMostOfItsGroupsFolders`, which demanded the exception.
