# The sex of a FHIR Patient with no birth does not follow other loads

**Open.**

- **Found by** reading the code while mending [a dropped birth](birth-changes-apart.md), and shown by its test.
- **How it shows.** Such a sex lies on the patient's first event. It stays there when a delta without the Patient brings an earlier event. By the code, it also stays when a delta removes the first, and is not saved if the Patient comes only in loads that have none of their events.
- **Cause.** The command dates it by one load's rows, and the site only keeps the earlier of two dates.
- **What was built.** The sites agree on the first event when a birth is dropped (`DroppedBirths`). A `--replace` of the Patients alone, which removed such a sex, now stops as one of `person` does (`ChangedLaterTest.replacingThePatientsAloneRemovesNoSex`).
- **Why not for all.** Only the sex's site knows that it has no birth. In an export without births it would ask the other sites about every patient in every delta, which does not fit into a load's order. A memo that stops the load, as for MEDS, would stop the advised delta, whose events are mostly later than the stored ones.
- **Test.** `ChangedLaterTest.aSexWithNoBirthFollowsTheFirstEvent`, marked as a known bug.
