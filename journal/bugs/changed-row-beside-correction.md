# A corrected row that changed in the extract was live twice

- **Found by** the manual, which admitted it.
- **How it showed.** The changed row stood beside its correction, or undid its retraction, with exit code 0.
- **Cause.** A table's ids are hashes of content, and a retraction did not say what it had retracted.
- **Fix.** When a data set's event is corrected, the site stores digests of its patient and code (`Original`), which go when the source is unloaded. `ChangedRows` stops an extract that lacks a corrected row and has a new one of that patient and code.
- **Cost.** One more row for each correction, and one more look-up when it is applied. A retraction that 0.2.0 stored is known only once a load has met its row.
- **Test.** `CorrectedRowsTest.aRowThatMayHaveChangedStopsOneLoad`, `RefreshModelTest`.
- **What failed.** Keeping the digests with no source would have outlived `unload`, but a digest of a short pseudonym can be guessed, so they are erased with it.
- **What review found.** A row that was retracted under 0.2.0, and then renumbered, came back. The first `--replace` after the upgrade now stops if it lacks such a row and has new ones, also if the retraction was another source's. `CorrectedByLastReleaseTest` shows it, and [other loads stop too](old-retraction-of-changed-row.md).
- **What a tester saw.** An extract that came to have the correction's own code or patient was saved beside it. Those count now too (`soDoesOneThatNowSaysWhatItsCorrectionDoes`).
