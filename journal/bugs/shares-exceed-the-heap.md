# Large requests at once ended a replica

- **Found by** a model that added up the shares. Another then showed it with the test below.
- **How it showed.** Beside patients at 95% of their share, a mix of wide queries, tagged writes and loads of many codes ended a replica of 512 MB in two runs of three.
- **Cause.** Each kind of work had a share of its own, and they came to more than the heap. Plans, such as an `UNDER` of 170,000 codes, and a load's codes and names were not charged at all. The totals took about 330 bytes a code while they were listed.
- **Fix.** Whatever is large also draws on one budget, which shrinks as patients and notes grow (`StoreMemory.forLargeWork`). A plan is charged once while calls use it, and a load as it meets new codes, tags and names. The caches of plans and selections are soft, and totals are kept encoded.
- **Cost.** On a small or full heap, large work is refused or waits where it used to gamble: in one run 13 of 27 requests were served. The cost to everyday queries was not measured; they are small, and do not touch the new budget.
- **Not mended.** A follower applies a large write uncharged. The reserve for that is a guess. In one run the lone replica was named missing from [a wide query](wide-list-stalls-replica.md) just after the crowd, so the test's last query waits for it.
- **Test.** `CrowdedHeapTest`, `MemoryBudgetTest`.
