# An old result that a report cites dated the report

- **Found by** a model testing the fixes to loading. It was never released.
- **How it showed.** A FHIR report of 2023 with only `issued` listed its own undated result and one of 2015. It was dated 2015.
- **Cause.** The fix that dates a report by its last result passed over results with no time.
- **Fix.** One such result leaves the report at its issue, as in 0.4.0. It costs nothing.
- **Still open, with no test.** An Observation with only `issued`, its own value and an old `hasMember` takes that member's date.
- **Test.** "But not that of an older one" in `fhir-rules.txt`.
