# Large loads at once wait for each other's memory (open)

- **Found by** a model testing the shared heap budget (31cfdcea), twice, with no fault.
- **How it shows.** Four event files of the same 900,000 known patients, with pseudonyms of 64 characters, were loaded at once at a replica of 512 MB and 4 cores. All stopped at about 57% for two minutes. Then two, and in the second run all four, exited with 1, saying that no replica could be reached. Writes of 50,000 events got `short_of_memory` meanwhile. One after another the files take 22 s.
- **Cause, by reading.** `VariedLoads.Turn.awaitMemory` keeps what it holds while it waits for more, and there is room for only two to grow. After 60 s one is refused, its client sends again, and they jam again. The budget probably brought this in; no earlier commit was run.
- **Not fixed, and not yet tried.** Either the oldest load may always grow, or only two may pass a small share and the rest wait before they hold anything. The budget stays, since without it the replica ended.
- **Test.** None yet.
