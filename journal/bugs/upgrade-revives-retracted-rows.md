# The upgrade brought parts of retracted rows back

- **Found by** a model testing the operator's tools.
- **How it showed.** A retracted death's cause, and a retracted visit's source concept, were live after the reload.
- **Cause.** Each code had an old id of its own, also where 0.1.0 had given no such event, so nobody could have retracted it.
- **Fix.** `FormerIds` gives such an event the old id of its happening's main event. FHIR and Synthea visits now name the kind that 0.1.0 gave them.
- **Cost.** Not measured.
- **Test.** `UpgradeReloadTest.aRetractedRowGivesNoneOfItsNewEvents`.
