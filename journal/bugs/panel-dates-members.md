# A panel's date did not reach its members

- **Found by** a model testing the readers of files.
- **How it showed.** They were skipped, or dated by their issue.
- **Cause.** `hasMember` was not read.
- **Fix.** A panel lists results as a report does. Observations are read once more in a delta, or if any lacks a date; not timed.
- **Test.** An example in `fhir-rules.txt`.
