# A temporary file was taken for one shard of six

- **Found by** the fault checker (seed 1152), whose `load --replace` happened to get a temporary name like `tmpbm3of6kq.csv`.
- **How it showed.** The load was refused with "only 1 of the files … are there". Nothing was saved or lost. 0.2.0 loads such a file.
- **Cause.** The fix for [a missing shard](missing-shard.md) looked for a number, `of` and a number anywhere in a name.
- **Fix.** The total must end a word.
- **Cost.** A series such as `labs1of3final.csv` was [no longer checked](shard-inside-a-word.md). A random name that ends in `3of6` is still refused, about one in 20,000: it cannot be told from `labs3of6`, and a refusal is the safer mistake.
- **Test.** `WholeInputTest.aRandomNameIsNoShard`.
