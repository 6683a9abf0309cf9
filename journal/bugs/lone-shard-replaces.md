# A lone `labs1of3final.csv` loaded as if whole

- **Found by** a model following the testers' leads.
- **How it showed.** `--replace` removed the rows of the two other shards.
- **Cause.** A lone name whose total runs into letters was [taken for a random one](shard-inside-a-word.md).
- **Fix.** It counts as a shard if three or more letters follow, and its number is within its total.
- **Cost.** A few more random names are refused, and must be renamed. A lone `labs1of3v2.csv` still loads.
- **What was weighed.** Remembering the series in the loading folder would not help a first load, or event files.
- **Test.** `WholeInputTest.aSeriesIsKnownWhateverFollowsItsTotal`.
