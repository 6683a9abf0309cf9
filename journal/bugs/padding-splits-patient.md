# A no-break space made another patient over HTTP and in FHIR

- **Found by** a model testing the clients and readers.
- **How it showed.** The same text in a file and in a write gave two patients.
- **Cause.** Files trimmed more kinds of space than `String.strip` does.
- **Fix.** `EventFields.normal` trims and composes for writes and for every data set.
- **Cost.** It changed the ids of such writes, which [had to be mended](padded-write-doubled.md).
- **Test.** The case `fhir-odd-pseudonyms`, and `TextRulesTest`.
