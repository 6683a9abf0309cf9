# A FHIR delta that settles the decimal mark removes all other patients

- **Found by** a model testing the fixes to loading.
- **How it shows.** The source has a text such as `1,250`. A delta with `<0.5`, or with `--decimal`, exits with 0 and removes every patient whom it does not mention. Release 0.4.0 keeps them.
- **Cause.** `TextMarks.settle` asks to send all patients after `KeptResources.layOver` has chosen whom to read, so the site takes the delta for the whole source.
- **Fix.** The mark is settled before the choice. Whom a load reads now follows from whether it sends all, at the time of reading, so the two cannot differ. The bug came with this release's fix for decimal marks, and was never released.
- **Cost.** Such a delta reads the whole source.
- **Test.** The case `fhir-mark-change-keeps-others`.
