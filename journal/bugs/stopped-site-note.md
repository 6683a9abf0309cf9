# The note on a stopped site was missing, or named a sound one

- **Found by** a model testing the exactness of the query path, and a model running studies from start to finish.
- **How it showed.** A mistyped year silenced the note even after it was corrected, and on earlier snapshots too. Periods that end in 2099 hid the stopped site, and put the note on one that was up to date.
- **Cause.** A site's latest time was that of any row in its files: dead, not yet born or in the future.
- **Fix.** `LatestEvents` finds the latest live event up to tomorrow. It keeps each segment's 256 latest rows, and reads the segment again only if all of those are dead.
- **Cost.** The first query of a day reads the times of the segments that could hold the latest event, and each query reads the tail. Speed not measured. The note depends on the site's clock, so an old snapshot's can change once a future event becomes past.
- **Test.** `StoreModelTest` now compares the latest time with its model at every version.
