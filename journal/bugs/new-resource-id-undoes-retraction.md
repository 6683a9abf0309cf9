# A retracted resource returned under a new id

- **Found by** a model testing loads.
- **How it showed.** A server deleted a Condition and created it again. Its retracted event was live, with no stop.
- **Cause.** FHIR ids were taken to be stable, so only parts of stays were looked for under others.
- **Fix.** A resource that leaves is judged as a table's row is. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** A delta stops if it deletes a corrected resource and brings that patient another of its code.
- **Test.** `CorrectionsHoldTest.aRetractedResourceStopsItsReturnUnderAnotherIdOrAsARow`.
