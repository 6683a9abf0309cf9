# One shared instant made a large count quadratic

- **Found by** a model testing wide networks.
- **How it showed.** `AT LEAST 12000 … ELSEWHERE` ran out of time on a patient of 200,000 events, once two sites shared one instant. `AT LEAST 50000 CODES OF` was known to do the same.
- **Cause.** After one tie every instant was a key, and each step collected up to its whole count of keys in a set.
- **Fix.** Where the quick scan gives up and the window only moves forwards, `KeyCounts` slides it, and keeps how many keys each site or visit has in it. `ELSEWHERE` is all keys less those that only the step's own site has. For other windows, rows whose key no other row has are grouped apart, and the tree counts them by its nodes' sizes.
- **Why both.** Grouping alone would mend the reported case, but not two sites with copies of one history.
- **Later.** [Other windows slide too](large-count-by-ends.md).
- **Cost.** Up to 128 bytes for each counted row, charged to the batch, and only after the scan has given up.
- **Tests.** `DenseHistoriesTest.aLargeCountIsNotMadeAnewForEveryStep`, whose five cases each passed 30 s before and take under 1 s now, and `NarrowCountsTest.aSlidingWindowCountsTheKeysThatAScanDoes`.
