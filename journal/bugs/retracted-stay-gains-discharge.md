# A retracted stay gained a lone discharge

- **Found by** a model testing loads.
- **How it showed.** A FHIR stay under way was retracted whole, and then ended. Its discharge made a false readmission.
- **Cause.** Only the reload after an upgrade looked for that.
- **Fix.** What a wholly retracted Encounter gains is left out. What another such resource gains, or a table's retracted stay, stops the load, since a new component may be real. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** That stop.
- **Test.** `CorrectionsHoldTest.aRetractedStayGainsNoDischarge`.
