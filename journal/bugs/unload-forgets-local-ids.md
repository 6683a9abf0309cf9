# `unload` forgot `--ids local`, and the next load joined patients

- **Found by** a model testing the clients and loaders.
- **How it showed.** A source with local ids was unloaded and loaded again as usual. Its `MRN001` then joined another hospital's.
- **Cause.** The emptied source was built anew, without its choice. `--instead-of` had the same gap: a new name knew nothing of the choice of the source that it replaced.
- **Fix.** An emptied source keeps its choice, and a load with `--instead-of` and no choice of its own takes that of the source which it replaces.
- **Cost.** None. A choice that release 0.2.0 has already forgotten is not recovered.
- **Test.** The case `local-ids-remembered`.
- **What review found.** A replica that replayed 0.2.0's `unload` kept the choice, and one that had it in a checkpoint did not. The entry now says whether it is kept. `CorrectedByLastReleaseTest` shows it.
