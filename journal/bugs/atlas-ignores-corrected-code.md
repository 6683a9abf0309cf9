# ATLAS ignored a corrected code

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** A row's code was corrected by id, from the site's export. Plain queries saw the new code, and ATLAS definitions the old concept.
- **Cause.** The export has the tags that keep the concept's id, and definitions go by those.
- **Fix.** The replica that receives a correction drops those tags if the code has changed and they have not, or if the stored event has none (`ConceptIds`). Dropping them from every correction would have lost rows whose site codes the concept differently.
- **Cost.** One look-up for each correction that has the tags; not measured. A correction that reaches a replica before the row itself keeps them.
- **Test.** The case `atlas-corrected-code`.
