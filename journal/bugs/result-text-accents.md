# A text result with a combining accent was not found

- **Found by** a model trying faults from public reports.
- **How it showed.** `WITH "result=SOURCE:Négatif"` missed it, from FHIR, OMOP and MEDS.
- **Cause.** `Fact` stored a tag as it came.
- **Fix.** The same as for [pseudonyms](data-set-ids-not-normalized.md).
- **Cost.** The ids of such rows change; see [the ids of 0.2.0](ids-of-0-2.md).
- **Test.** The case `data-set-accents`.
