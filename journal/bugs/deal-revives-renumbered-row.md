# With `--deal`, a retracted row that is renumbered comes back

**Still open.**

- **Found by** a model testing the fixes to loading again.
- **How it shows.** A row is retracted by id, and the next extract has it under another key. `load --deal --replace` saves it, without the stop that a load at one site makes.
- **Cause.** `ChangedRows` compares a site's corrected rows with the new rows of its own share, and the new key deals the row elsewhere.
- **A fix** would have the check of each site report the digests of the corrected rows that have left, for the command to hold against every share. There was no time for it.
