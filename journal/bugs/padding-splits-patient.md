# A no-break space made another patient over HTTP and in FHIR

- **Found by** a model testing the clients and readers.
- **How it showed.** The same text in a file and in a write gave two patients.
- **Cause.** Files trimmed more kinds of space than `String.strip` does.
- **Fix.** `EventFields.normal` trims and composes for writes and for every data set.
- **Cost.** A write of such text with no id gets another id than under 0.2.0, so sending it again adds an event to the right patient.
- **Test.** The case `fhir-odd-pseudonyms`, and `TextRulesTest`.
