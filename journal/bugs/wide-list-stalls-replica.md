# A very wide list of codes stalled a small, full replica

- **Found by** the benchmark, and again just under the limit on plans by `CrowdedHeapTest`.
- **How it showed.** With 512 MB and patients at 95% of their share, an `UNDER` of 170,000 codes took 12 to 13 s. In another run the replica collected garbage for over 25 s, and in one the site was named missing. No node ended.
- **Causes, from the heap's histogram.** Each filter had its own range for every code, about 16 MB, and a query needs one for each step and probe: after three queries there were 1.4 million ranges. The cache held its filters softly but their selectors firmly, so the lists of ended queries could not give way.
- **Fix.** Filters share the ranges of their list, and each adds 4 to 16 bytes a code (`FilteredRanges`). The cache's keys are soft too. The same three queries left 340,000 ranges, and the third took 4.6 s, down from 10, on a busy machine.
- **That was not enough.** `CrowdedHeapTest` still named the site missing in one run of three. The collector's log showed 108 full collections that took 42 s, with 290 to 450 MB live: a heavy write's tail and a merge's series lay beside the plan. The serial collector's old generation was only 341 MB. And while such a tail left no room, a plan was charged half of nothing, and let in.
- **Second fix.** A large plan waits for such a tail to be flushed. Heaps under 768 MB have four fifths in the old generation, and drop unused caches sooner. Eight runs of eight then passed, with 12 to 25 s of full collections.
- **Third fix.** Up to 445 MB of 494 were still live in those runs, and the old generation has 410. A merge now takes only what large work leaves, and ends a segment early otherwise. A full collection no longer leaves 20 MB of garbage in place. Ten runs of ten over six seeds passed, with at most 390 to 436 MB live.
- **Fourth fix.** Most runs had their peak at the last heavy write, whose receiver held its entry three times. The entry now goes straight to its file (`CommandBytes`), which took that peak from about 400 MB to at most 365 in five runs. That has no test of its own.
- **That left no margin.** None of those runs named the site missing. But in the crowd itself 407 MB were still live, against the old generation's 410. A load is charged at most half of the large work's heap even where it takes more, and entries being applied are not charged.
- **Fifth fix.** Entries being applied count against the account, and `HeapShare` has all shares in one table. In one run at most 349 MB were live, which is too few runs to unmark the test. Loads and plans are still charged at most half. Charging them in full would keep a large plan out for as long as a load lasts, and was not tried.
- **Sixth fix: caches.** The plan and filters of an ended query, some 50 MB, now stay only while the account has room for them. In the crowd that gained nothing clear: 347 and 341 MB live, against 345 and 346. With 14 such queries, three at a time, among writes and loads, it gave 327 and 347 against 372 and 374. Small writes and calls now take room in the account too, which was not measured alone.
- **Seventh fix: flushed tails.** One of the next three runs still had 411 MB live, during the last query, which runs alone. By reading, two things kept the heavy write's tail after the account had written it off: a merge, which pinned the whole state, and a call that had opened its view before its plan was charged. We caught neither in a histogram. A merge now pins only segments, and a plan is charged first. That order has no test of its own.
- **The test is unmarked.** Seeds 1 to 4 then passed on a busy machine, with 322, 365, 327 and 337 MB live, and at most 250 at a full collection of the last query. No run before these two fixes failed either, so the margin is the evidence.
- **Still outside the account** are batches, totals and kills, which keep their own shares, and a tail that an export or a running query keeps. Loads and plans are charged at most half.
- **A wrong guess.** The first account blamed ranges for codes that the store lacks. Leaving those out needs a filter for each state of the store, and would not help a store that has them.
- **Cost.** One more hash of a list of 128 codes or more, when a filter is built. Small heaps collect their young objects more often. Neither was measured. Beside large work on a small heap, a merge of many codes, tags or visits makes more segments.
- **Tests.** `ReadCacheTest.filtersOfOneListShareItsRanges`, which replaces the test of that guess, `MemoryBudgetTest.aLargePlanWaitsOutWhatIsPassingEvenIfItIsAlone`, `HeavyBatchTest`, `PlansInUseTest` and `CrowdedHeapTest`.
