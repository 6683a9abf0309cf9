# Timing what users send

## The problem

The benchmark timed bare counts, while the workbench asks for attrition and a breakdown. Between releases 0.2.0 and 0.3.0 that request became 3.6 times dearer, and no figure of ours moved. An outside run at full size found it.

## The mix

`bench` now draws a form for each query: 50% the page's request, 35% counts, 5% members, 5% index instants and 5% exports. The form is a second low-discrepancy sequence beside the shape's, so a seed gives the same texts as before, and 2,000 queries have each class's mix to within 3 points.

## Checking tallies

A list of members can be checked patient by patient. Attrition and a breakdown are sums, and a write in flight may or may not be in the snapshot.

| Option | Verdict |
| --- | --- |
| Ask again on the snapshot, and compare | What the benchmark did for attrition. It finds only answers that vary. |
| Ask for each stage's members, and check those | Stages have no text of their own, and 60 stages would be 60 queries. It would also check another path than the timed one. |
| Stop the writes for the checked queries | They would no longer be the timed ones. |
| Sum by brute force the least and the most that each patient can add | Chosen. Over all patients with no write in flight it is exact. |

On a sample, each patient has a weight, and a figure must lie within six standard deviations of the estimate. One formula covers both cases, since a weight of 1 has no variance. A sample finds only gross errors, so a change to the tallies needs a run in which everyone is checked. A patient with over three writes in flight is counted as possibly in any cell.

Timed lists are not kept, since one can have millions of rows. Each leaves a digest that ignores order, and the replay that is checked must have the same one.

## Counting work in CI

Times on a shared machine vary by more than most losses. `WorkTest` counts events built, keys read, bytes and rounds for the benchmark's shapes, over 80 patients in memory. It shows the loss at once: heavy queries build 16 events as counts, and 264,826 as the page's request.

It fails on a gain too, so that the table is rewritten and the gain cannot later be lost unseen. The first version took 421 s with 120 patients, since the test's stores try each of a list's 15,000 codes in turn. Without the texts of over 3,000 characters, and with 80 patients, it takes 25 s. So it does not guard long lists, or anything inside the real store; `bench/compare` does.
