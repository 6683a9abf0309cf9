# Joining two FHIR stays undid or doubled a correction

- **Found by** a model testing the connectors.
- **How it showed.** A delta moved one stay's end past the start of the next, with exit 0. The later one's retracted discharge came back, and a corrected one was doubled. Its corrected admission stayed, as a false readmission. A correction of the earlier one's discharge took the real discharge's place.
- **Cause.** The joined stay keeps the earlier Encounter's ids. The site had a discharge under them, so `MovedJoints` took the move for an old one, and no new event made the judge look.
- **Fix.** A correction follows where its Encounter has just ceased to give a discharge, and the earlier one gives that of the same date in place of its own. If the date changes too, or the earlier discharge was corrected, the load stops, as it does for tables. `JoinedStays` stops where a corrected event that has just left lies inside another stay.
- **Cost.** Those stops, once each. The site holds the load's stays of patients with such a correction.
- **Test.** `ChangedLaterTest.soDoesItWhenTheEarlierOneHadADischargeOfItsOwn`, and the next three.
