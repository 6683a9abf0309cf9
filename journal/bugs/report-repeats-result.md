# A report repeats its result's test on a later day

- **Found by** a model testing the readers of files.
- **How it showed.** A report with only `issued` gives the code again on that day.
- **Cause.** Dates pass only from a report to its results.
- **State.** Open. No fix has been tried; it needs an index of the listed results' dates.
- **Test.** The case `fhir-report-repeats-result`, marked as expected to fail.
