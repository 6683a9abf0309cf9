# A result was lost if its report had only `issued`

- **Found by** a model testing the clients and readers.
- **How it showed.** An undated Observation was skipped, or if contained, vanished.
- **Cause.** Only the report's `effective[x]` was asked for.
- **Fix.** Its `issued` is the last resort, after the result's own.
- **Cost.** None.
- **Test.** The case `fhir-other-dates`.
