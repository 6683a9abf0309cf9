# An old result that a report cites dated the report

- **Found by** a model testing the fixes to loading. It was never released.
- **How it showed.** A FHIR report of 2023 with only `issued` listed its own undated result and one of 2015. It was dated 2015.
- **Cause.** The fix that dates a report by its last result passed over results with no time.
- **Fix.** One such result leaves the report at its issue, as in 0.4.0. It costs nothing.
- **The same mistake** dated an Observation with its own value by an old `hasMember`. It now keeps its issue too.
- **Test.** "But not that of an older one" and the next example in `fhir-rules.txt`.
