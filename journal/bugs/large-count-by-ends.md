# A count of thousands with `ENDING` ran out of time

- **Found by** a model testing chronic patients.
- **How it showed.** `AT LEAST 15002 … ENDING WITHIN … ELSEWHERE` took many times as long as `AT LEAST 2`.
- **Cause.** [Only a window on undated starts slid](large-counts-made-anew.md). Any other counted its keys anew for each step.
- **Fix.** `SlidingBox` moves each limit along the rows in its own order, and replaces that one window. Steps are visited in blocks, since limits from `IT` and `ITS END` need not move together. If the box jumps more than a search would cost, the trees take over.
- **Cost.** Up to five sorts of the counted rows.
- **Test.** `DenseHistoriesTest.aLargeCountOfSharedInstantsByTheirEndsCostsAboutAsMuchAsASmallOne`, and `NarrowCountsTest`.
