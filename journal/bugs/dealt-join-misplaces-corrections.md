# Joining FHIR stays that were dealt to two sites misplaces a correction

- **Found by** a model testing the fixes to loading.
- **How it shows.** The load exits with 0. A correction of the earlier discharge takes the place of the real one. If the earlier stay outlasts the later, that one's corrected admission, stay or discharge stays inside it. At one site, both loads stop.
- **Cause.** `MovedJoints` and `JoinedStays` see only their own site's rows.
- **State.** Open. No fix has been tried. The sites would have to hear of each other's stays.
- **Test.** The last two of `DealtCorrectionsTest`, marked as expected to fail.
