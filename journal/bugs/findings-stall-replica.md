# A load's visits or deaths filled a replica's heap

- **Found by** a model reading the comparison of loads. The model that mended it showed it on a real replica.
- **How it showed.** At 512 MB, a second data set with 5 million visits of known patients was still not answered after 100 s. Nor was `--replace` of a data set with a million deaths.
- **Cause.** A load's events lie on disk, but what it must remember of them until its end is on the heap: visits, deaths, stays, and the events of corrected resources. Nothing counted that.
- **Fix.** Each kind of finding gives its size, and the load is charged for them in full (`Difference.charge`, `LoadShares.growTo`). If they pass what large work may have, it gets 413 and saves nothing. Those two loads are refused in 20 s; 1.5 million visits, and 280,000 deaths, are saved.
- **Rejected.** Watching the heap through a soft reserve, which would have covered every structure at once. One table that doubles can pass any reserve, and the replica stalls long before it runs out.
- **Cost.** The sizes are estimates, so a load that only just fitted may now need a larger heap. Moving the findings to disk was not tried.
- **Test.** `FullMemoryTest.aDataSetWhoseVisitsOrDeathsWouldNotFitInTheHeapIsRefused`. Corrected resources take the deaths' way, and have no test of their own.
