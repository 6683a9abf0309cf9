# An OR of many clipped spans ran out of time

- **Found by** a model testing the [fix of clips](clip-forgotten.md), which caused it. It was never released.
- **How it showed.** `SAME SPAN OF` the first week of each of 36 months, on 5,000 patients, took 0.4 s before that fix and was refused at the time limit after it.
- **Cause.** Each part's limit asks that no wider part is there, and builds that test on the one before. The evaluator kept times but not tests, so k parts cost k² counts. Each part also searched the spans of the whole OR, for a case that no row was in.
- **Fix.** A frame keeps the outcome of each group of tests, as bits that are charged to the batch. A group stops once no row can pass it.
- **Cost.** One more pass over the rows for each group. The case above takes 1.3 s, and 120 months 1.6 s against 0.2 s `BY DAY`, on a busy machine.
- **Test.** `ManyClipsTest.fourTimesTheClipsTakeAboutFourTimesTheWork`: 13.7 times the work before, and 3.9 now.
- **Still open.** Each clip's part is planned through every wrapper around the OR, so 250 clips in 55 wrappers are refused as "too many ways to match". `ManyClipsTest.clipsInsideManyWrappersAreAnswered` is marked.
