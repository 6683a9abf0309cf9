# After an erasure, a retracted row returned with a later table

- **Found by** a model following other testers' leads.
- **How it showed.** A source was unloaded and erased, and its renumbered extract came table by table. Only the first table stopped, and the retracted result came with the second.
- **Cause.** Only a source's first load looked at retractions whose rows are unknown.
- **Fix.** Each table's first load does, unless it is dealt: a site's share of a small table may be empty by chance. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** One stop for each table, at a site with such retractions.
- **Test.** `LoadAfterUnloadTest.aLaterTableStopsAtAnErasedRetractionToo`.
