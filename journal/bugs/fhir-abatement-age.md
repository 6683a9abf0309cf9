# A condition's `abatementAge` was ignored

- **Found by** a model testing the clients and readers.
- **How it showed.** It had no end, so `DURING` missed the patient.
- **Cause.** Only a date or a period was read.
- **Fix.** An age, a range of ages and a text that is a date end it too.
- **Cost.** Such a resource needs its Patient in the export, as one with `onsetAge` does.
- **Test.** The case `fhir-other-dates`.
