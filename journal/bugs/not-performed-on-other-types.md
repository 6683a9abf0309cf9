# `not-performed` was heard on only some types

- **Found by** a model testing the readers of files.
- **How it showed.** `_valueInteger` or `performedPeriod` with that reason gave an event.
- **Cause.** The elements were listed one by one.
- **Fix.** Every form of the value and the time counts. Not timed.
- **Test.** An example in `fhir-rules.txt`.
