# `classHistory` misdated an admission by hours

- **Found by** a model testing the connectors.
- **How it showed.** An earlier class with only dates put the admission at midnight, before `period`. An inpatient class with no start put it at the emergency visit's start.
- **Cause.** An end on the first day counted as not before the start. The earlier classes were read only if there was no inpatient one.
- **Fix.** An end counts only if it is after the start, and is read whenever no inpatient class has a start. It costs nothing.
- **Test.** "Nor at the midnight…" and the next rule in `fhir-rules.txt`.
