# Only a report's first conclusion was kept

- **Found by** a model mending [the first coding](fhir-first-coding.md), looking for the same mistake.
- **How it showed.** `WITH "result=…"` missed a report's second `conclusionCode`, and `WITH "type=…"` the second of two categories. So did `interpretation`.
- **Cause.** A tag holds one value.
- **Fix.** Further values are stored as `key#2` and so on, and `WITH` tests all of a key's values (`RepeatedTags`). No stored format changes, and an export loads back.
- **Rejected.** One more event for each value: a retraction by id would have left its twin.
- **Cost.** A user's own key such as `a#2` now also answers to `a`. A resource whose values pass 32 tags stops the load. Not timed.
- **Test.** The case `fhir-two-conclusions`, which failed before.
