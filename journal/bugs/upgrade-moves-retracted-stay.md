# A stay or transfer that 0.2.0 retracted can return on another OMOP row

**Open.**

- **Found by** a model fuzzing the upgrade, in 2 of 249 patients. Two overlapping visits show it, if the datetime of one is the midnight after its date.
- **How it showed.** After the reload a retracted `ADT:stay` and a retracted `ADT:icu_transfer` were live, with exit code 0, at other times than before.
- **Cause.** A midnight that is now a time changes which of a patient's visits comes first, and so which row gives the derived event. `PreviousIds` ties an event only to the old ids of its own row.
- **Not tried,** for lack of time: tying such an event to the old ids of the same code among the rows of its stay.
- **Test.** `StayRetractedByLastReleaseTest`, marked as a known bug. The transfer has none.
