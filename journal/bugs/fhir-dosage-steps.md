# A drug ended with its first dosage step

- **Found by** a model trying faults from public reports.
- **How it showed.** A taper of 2 to 29 May ended on 8 May.
- **Cause.** Only `dosageInstruction[0]` was read.
- **Fix.** The course runs from the earliest step to the latest end, and has no end if a step that has begun has none.
- **Cost.** FHIR ids do not depend on content, so none changed.
- **Test.** The case `fhir-repeated-elements`.
