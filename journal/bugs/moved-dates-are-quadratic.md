# DURING took time in the square of a patient's visits

- **Found by** a model testing the engine of 0.6.0.
- **How it showed.** On OMOP whose visits have a time of day, `NOT DURING` took 12 s for a hundred patients with 1,500 visits each, and never ended for one with 30,000.
- **Cause.** Times were grouped by how far their local time lies from their instant, and all spans were walked for each group. A load moves a date alone to its visit's start, so nearly every visit was a group.
- **Fix.** A span bounds instants and local times, so it holds one stretch of any list that rises in both. The times are split greedily into such chains. There are never more of those than there were groups, and moved dates make one or a few.
- **What lost, on paper.** Sweeping with the spans that lie within two days of each time. A patient whose events are packed into some weeks would be quadratic again.
- **Cost.** A second sort, if a patient has more than one chain.
- **Test.** `DenseHistoriesTest.datesThatWereMovedByDifferentHoursAreSearchedTogether`.
