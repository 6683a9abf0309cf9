# ATLAS ignored a corrected code

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** A row's code was corrected by id, from the site's export. Plain queries saw the new code, and ATLAS definitions the old concept.
- **Cause.** The export has the tags that keep the concept's id, and definitions go by those.
- **Fix.** A correction loses those tags if the code has changed and they have not (`DerivedTags`). Dropping them from every correction would have lost rows whose site codes the concept differently.
- **What failed.** The first fix compared with the stored row; see [its bugs](correction-depended-on-replica.md).
- **Test.** The case `atlas-corrected-code`.
