# ATLAS missed a concept whose code differs between releases

- **Found by** a model trying faults from public reports.
- **How it showed.** Concept 8717 had one vocabulary's name at a site and another in the network's release, and that site's visits were left out.
- **Cause.** Events took their code from the site's `concept`, definitions from the network's, and the id was not kept.
- **Fix.** Rows keep `standard_id` and `source_id` as tags, and `TableRows` selects by those. The tags are left out of an event's id, so no id changed. [Types and the like](atlas-recoded-type.md) followed.
- **Cost.** A plan holds each concept set twice, so `too_costly` comes sooner, and a site looks at the tags of every code and not only the set's. Each row has up to three more tags. Rows that 0.2.0 loaded go by their codes until they are loaded again with `--replace`.
- **Test.** The case `atlas-concept-ids`.
- **What failed.** Taking codes from the network's vocabulary during the load was weighed and dropped: it fails if the vocabulary comes later, is replaced or cannot be reached.
