# A very wide list of codes stalls a small, full replica

- **Found by** the benchmark, and again just under the limit on plans by `CrowdedHeapTest`.
- **How it showed.** With 512 MB and patients at 95% of their share, an `UNDER` of 170,000 codes took 12 to 13 s. In another run the replica collected garbage for over 25 s, and in one the site was named missing. No node ended.
- **Cause.** A filter has a range for every code, stored or not, and a query needs several filters. They are held softly, so a full heap drops them and builds them again.
- **Fix.** None, beyond [charging the plan](shares-exceed-the-heap.md). Filters are shared by all versions, so leaving out absent codes needs a filter for each state of the store's codes. That was not tried.
- **Test.** `ReadCacheTest`, marked as a known bug. It shows the cause, since the stall depends on the machine.
