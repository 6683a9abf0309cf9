# `1,250 mg/dL` was 1250 beside `1,3 mg/dL`

**Found by** a model testing loads.

**How it showed.** A creatinine in text was stored a thousand times too large.

**Cause.** Each text was read alone: by a point if it could be, and else by a comma.

**Fix.** `TextMarks` learns the marks of a source's results and ranges in text before any is converted, in every format, and keeps them with its rows. One mark settles the unclear texts, also those of earlier loads. Both stop a load that has an unclear one.

**What else was weighed.** Typed numbers show nothing, since JSON and Parquet always have points. Nor does the `1.73` of a unit.

**Cost.** FHIR's first pass parses more elements, which was not timed. With no other text to go by, `1,250` is still 1250.

**Test.** `WrittenResultsTest` and `ContradictionsTest`.
