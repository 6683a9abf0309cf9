# ENDING, and counts in one visit, were quadratic in a patient's events

- **Found by** a model testing the exactness of the query path, and a model testing the planner.
- **How it showed.** One patient of 200,000 events made `ENDING WITHIN 1 HOUR BEFORE IT`, or `AT LEAST 2 CODES OF … IN THE SAME VISIT`, run out of time for everyone.
- **Cause.** Each step walked back through its window, and could jump only over rows that ended too early, or over repeated keys when nothing else was asked.
- **Fix.** The rows are grouped by patient and visit, and a large group is searched by a k-d tree over starts and ends, whose nodes keep as many distinct keys as the count needs. Bounding the starts by the ends would have mended only the first case, and not where open and closed spans alternate.
- **Cost.** A step costs the root of the group's rows at worst, times the number of distinct keys that it needs. Of 345 random queries on four patients of 200,000 events, on a busy machine, all were answered: the median in 0.5 s, and the slowest, which was `AS WRITTEN`, in 9.6 s.
- **Test.** `DenseHistoriesTest.oneLongVisitIsNotSearchedWholeForEveryStep`.
