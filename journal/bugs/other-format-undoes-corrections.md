# A change of format undid corrections

- **Found by** a model testing loads.
- **How it showed.** FHIR was loaded `--instead-of omop`. A retracted diagnosis returned, and a wrong value stood beside its correction.
- **Cause.** Only corrections of the load's own tables were looked for.
- **Fix.** A load that removes by omission is judged against all corrections of what it replaces. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** One stop at such a move.
- **Test.** `CorrectionsHoldTest.aRetractedRowStopsItsReturnInAnotherFormat`.
