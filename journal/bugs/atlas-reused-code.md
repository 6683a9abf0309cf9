# ATLAS joined two concepts that share a code

- **Found by** a model trying faults from public reports.
- **How it showed.** A set with a new drug also found the patients of an old one with the same HCPCS code.
- **Cause.** Shared codes were looked for only outside the well-known systems, so the vocabulary made one concept of the two.
- **Fix.** The concept with the lowest id keeps the code in the vocabulary, and the others are `OMOP:id`. Definitions [go by ids](atlas-recoded-concept.md). A row keeps the code, and gains an event `OMOP:id` if the site's table shows the reuse, so that `UNDER` still finds it.
- **Cost.** Every load hashes all of `concept`'s codes; not measured. The vocabulary must be loaded again. An ordinary `UNDER` took [a second fix](shared-code-loses-hierarchy.md).
- **Test.** The case `atlas-concept-ids`.
