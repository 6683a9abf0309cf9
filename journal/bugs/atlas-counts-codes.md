# ATLAS's distinct concepts were counted by code

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** One concept that two sites code differently counted as two, and two that share a code as one.
- **Cause.** Rows were matched by their concepts' ids, but the count was of codes.
- **Fix.** As written, `CODES OF` counts a row's `standard_id`. A row of 0.2.0, or one whose code was corrected, has only a code, and a site cannot tell its concept. A count that has rows of both kinds is refused by name.
- **Cost.** Such definitions are refused while only some sites have loaded again. For a `counts` token that goes by the network's commonest codes. Two probes for each count; speed not measured.
- **Test.** The case `atlas-distinct-concepts`.
- **What failed.** Sending sites each code's id was weighed and dropped: a criterion with no concept set has no list of codes, so the refusal would still be needed.
