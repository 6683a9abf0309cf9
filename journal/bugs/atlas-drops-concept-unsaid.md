# An ATLAS concept that the vocabulary lacks was dropped unseen

- **Found by** a model testing loads.
- **How it showed.** The cohort was Circe's, but nothing said that a concept had added nothing.
- **Cause.** The translation left it out, so no probe asked for it.
- **Fix.** It becomes the code `OMOP:77 (not in the vocabulary)`, which is listed as unmatched. Plain `OMOP:77` would not be listed where a site has that id, which is when it matters most.
- **Cost.** One more line of query for each such concept.
- **Test.** The case `atlas-concept-ids`.
