# MAPPED TO left out a code that maps to itself

- **Found by** a model testing the exactness of the query path.
- **How it showed.** `MAPPED TO "SNOMED:44054006"` found the ICD event, and not the one with that very code, though `concept_relationship` had that row.
- **Cause.** The vocabulary's builder dropped every link from a code to itself.
- **Fix.** It keeps those that are mappings. The first try forgot that the reader allowed a code one link fewer than there are codes, which the original script showed.
- **Cost.** A few bytes for each standard concept. A vocabulary that is already loaded lacks those links until it is loaded again.
- **Test.** `mapped-to-itself.case`.
