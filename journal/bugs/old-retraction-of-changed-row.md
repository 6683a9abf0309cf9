# A row that an earlier release retracted came back once it had changed

**Mended while the site has the row's bytes. After that no fix is possible.**

- **Found by** a model testing the operator's tools, by reading; another showed each.
- **How it showed.** Only a source's first `--replace` stopped. A load with no option, one with `--instead-of`, and a `--replace` after that of another table saved the renumbered row with exit code 0. Where it did stop, it could not name the new row, so `--yes` brought that back unseen. So did `--instead-of legacy --yes`, for 0.1.0's retractions.
- **Cause.** The stop went by the mode, and by one flag for the whole source. Those releases kept no record of a retracted row but its id.
- **Fix.** Any load with new rows stops, under a new name too. The retracted revision itself stays in its segment until a compaction after its last snapshot, so the site reads it there, and names the new row of that patient and code (`ChangedRows`, `Suspects`). It also shows which retractions were another source's, and those stop nothing.
- **The same mistake elsewhere.** Any such stop named only its first pair, not always the likeliest, and an earlier stop hid it. One `--yes` answers all, so it now lists 200 pairs, counts the rest, and is added to the other stops, at every site of a dealt load.
- **Where no more is possible.** Once compaction has dropped the revision, the site has only 84 bits of a hash of the row's key and content. Take two sites that retracted row 2, one with the value 7.1 and one with 3.3, and an extract that lacks row 2 and has a new row 9 with 7.2. At the first it is the retracted row, changed, and at the second a new one, and nothing but a search over all keys and contents tells them apart. So any new event may be the one, and the stop lists the retracted ids and all new events. 0.3.0 showed only the first 200. The site now returns one bit for each event that was sent, and the command writes the list to a file from its own copy, with the patients. Lines made at the site would have taken about 100 MB of its heap for each million. Loading the last extract first tells the site what the rows were.
- **Rejected.** Searching old keys for an unchanged row. It takes new rows times possible keys, and misses every changed row.
- **Cost.** One more look-up for each such retraction, and a second check in a dealt load before it stops. Replicas compact at their own pace, so one may name a pair where another lists all new events.
- **Test.** `RetractedByLastReleaseTest`, `UpgradeReloadTest.theStopNamesARenumberedRowThatWasRetracted` and `CorrectedRowsTest.theStopNamesEveryRowThatItsYesWouldBringBack`. `RetractedByLastReleaseTest.alsoOnceItHasOnlyTheId` finds the row among 5,000.
