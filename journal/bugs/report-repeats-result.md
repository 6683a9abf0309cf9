# A report repeated its result's test on a later day

- **Found by** a model testing the readers of files.
- **How it showed.** A report with only `issued` gave the code again on that day.
- **Cause.** Dates passed only from a report to its results.
- **Fix.** `ListedResults` gives a report or panel with no time that of its last result. The first was passed over, since a report may cite an old result. Only results that name the same patient count, so deltas and erasures need no new ties.
- **Cost.** An export that has such a report has its observations read once more; not timed.
- **Test.** The case `fhir-report-repeats-result`, two examples in `fhir-rules.txt`, and `LaterEvidenceTest`.
