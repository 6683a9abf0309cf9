# A gap in `labs1of3final.csv` and its series went unseen

- **Found by** a model testing the operator's tools, by reading.
- **How it would show.** Two of three such files loaded with exit code 0, and `--replace` retracted the third's rows.
- **Cause.** The fix for [a random name](random-name-taken-for-shard.md) passed over every name whose total runs into letters. It gave up more than it needed to: two random names never share a series.
- **Fix.** Such a name is passed over only if no other file of its series has another number. A capital starts a word, as in `Part1Of3Labs.csv`.
- **What failed.** At first any second file counted, and a tester had the parts of one job, whose id held `3of7a`, refused.
- **Cost.** None. A lone `labs1of3final.csv` cannot be told from a random name, and loads.
- **Test.** `WholeInputTest.aSeriesIsKnownWhateverFollowsItsTotal`. On a cluster, two of three were refused and all three loaded.
