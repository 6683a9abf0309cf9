# A normal range was dropped for its unit's spelling

- **Found by** a model trying faults from public reports.
- **How it showed.** `U/l` beside `U/L` lost `range_high`.
- **Cause.** Units were compared with `equals`.
- **Fix.** `Units.areSame` compares them, for a value's own range too.
- **Cost.** FHIR ids do not depend on content, so none changed.
- **Test.** The case `fhir-repeated-elements`.
