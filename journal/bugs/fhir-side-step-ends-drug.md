# A short dosage step ended a drug whose main step had no end

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** A daily dose with no bounds took the end of a three-day top-up beside it.
- **Cause.** A step was unended only if it had a `boundsPeriod.start`.
- **Fix.** So is one that has a timing with no bounds, count or listed events.
- **Cost.** None measured.
- **Test.** The case `fhir-repeated-elements`.
