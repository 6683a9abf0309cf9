# A correction of the patient during `--replace` left the row twice

- **Found by** a model testing the clients and loaders.
- **How it showed.** A result was given to the right patient in the warehouse, and by id while the site compared the extract. The load exited 0 with both live. Sent earlier, the correction stops it.
- **Cause.** [The log's check](correction-during-refresh.md) looked for a new row like the corrected one, and not like its correction.
- **Fix.** It looks for both (`LateCorrections`).
- **Cost.** Such a load is compared once more, and then stops.
- **Test.** `RacingLoadsTest.soDoesOneBesideANewOneLikeItsCorrection`.
