# Only a CodeableConcept's first coding was read

- **Found by** a model trying faults from public reports.
- **How it showed.** With the hospital's own code first, `WITH "type=laboratory"` missed the patient.
- **Cause.** `Elements.word` took the first coding of the first concept.
- **Fix.** It looks at all, and prefers HL7's systems. A Timing's start is its earliest event.
- **Cost.** FHIR ids do not depend on content, so none changed.
- **Test.** The case `fhir-repeated-elements`.
