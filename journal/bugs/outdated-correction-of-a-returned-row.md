# A correction from an old export undid a merge that came while its row was away

- **Found by** `IdentityModelTest`, seed 3082.
- **How it showed.** A FHIR export came in two parts, and merged a stay's patient. The first part removed the stay, and the second brought it back under its id. A correction from the export before them was taken, and put the stay back under the merged-away record.
- **Cause.** A load noted a row's former values only when it changed a stored or unloaded row. The trace of a removed id refuses nothing once the id is stored again.
- **Fix.** A row that returns under a traced id leaves the values of its earlier forms too.
- **Cost.** One more look-up for each new event of a data set's later loads. It was not timed.
- **Still open** if a compaction has dropped the removed row before it returns. That needs either a new id for each such row, or a dozen more traces for each removed one.
- **Test.** `IdentityFindsTest`, where the open case is marked.
