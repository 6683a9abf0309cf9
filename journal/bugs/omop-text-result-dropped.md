# A number in `value_as_string` was thrown away

- **Found by** a model testing the clients and readers.
- **How it showed.** `7` and `2 packs/day` gave neither a value nor a result.
- **Cause.** It was dropped like a number in the source's text, which the ETL rejected.
- **Fix.** It is the value. ATLAS still sees none, by `written_value`.
- **Cost.** The ids of such rows change; see [the ids of 0.2.0](ids-of-0-2.md).
- **Test.** The case `omop-number-as-string`.
