# A stay or transfer that 0.2.0 retracted returned on another OMOP row

- **Found by** a model fuzzing the upgrade, in 2 of 249 patients. Two overlapping visits show it, if the datetime of one is the midnight after its date.
- **How it showed.** After the reload a retracted `ADT:stay` and a retracted `ADT:icu_transfer` were live, with exit code 0, at other times than before. An admission or discharge could return likewise, and a live stay went if the other visit's own code had been retracted.
- **Cause.** A midnight that is now a time changes which of a patient's visits comes first, and so which row gives the derived event. `PreviousIds` tied an event only to the old ids of its own row.
- **Fix.** Each such event names the rows that it stands for, by both readings. It takes the id of the old one that shares a row with it, and among several that of the one which the same row dated (`PreviousJoints`).
- **What failed.** At first that also counted an old event which 0.2.0 had left out for a correction of 0.1.0's. Nobody could have retracted that one, so a visit that was wholly retracted got its discharge back. `CorrectedByLastReleaseTest.aStayThatItJoinedIsKnownByItsIds` caught it.
- **Cost.** Three small records for each stay while a patient is settled. Not measured.
- **Test.** `StayRetractedByLastReleaseTest`, on a folder of the released program, and `StaysOfLastReleaseTest`.
