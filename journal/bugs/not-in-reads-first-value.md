# `NOT IN` read only a tag's first value

- **Found by** a model testing queries.
- **How it showed.** A FHIR report with the conclusions polyp and cancer was in both `WHERE "result" IN cancer` and `WHERE "result" NOT IN cancer`.
- **Cause.** [Our fix for second conclusions](fhir-second-conclusion.md) taught `WITH` and `IN` a tag's further values, but not their negation, nor `IN` of a concept's id under `AS WRITTEN`. The reference shares that test of one event.
- **Fix.** All of them use `RepeatedTags.hasAny`.
- **Cost.** These filters read all tags of a series, as `WITH` does. Not measured.
- **Test.** The case `fhir-two-conclusions`.
