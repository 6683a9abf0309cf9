# A delta does not know every visit of a joined stay

- **Found by** a model testing the clients and loaders, by loading random patients at once and in three parts.
- **How it shows.** A stay ends on a date alone, and a later load has a timed event of a joined visit on that date. One load puts the discharge after the event, while the delta leaves it before. A date alone may also stay before a late time of the day before, which only a row with no event had.
- **What was mended.** [FHIR wards with no code](ward-of-the-eve.md), which were most of it. Of 1,500 crowded patients, 0, 2 and 4 still differ in three runs of FHIR, and 1 did in OMOP. The tester saw 7 in MEDS, and 4 by a second in OMOP under `--deal`.
- **Cause.** The site orders dates by what is stored. `PlacedEvents` knows a joined visit only by an event of a table of visits, in a visit with no class of its own: one that is also an emergency has a class, and MEDS has one table for everything. Nothing is stored of a row of intensive care that gives no transfer, nor of the first visit's own end in a longer stay.
- **Why it stayed.** Stored events cannot tell those visits from an emergency visit that only overlaps the stay, and guessing by times is what [erased a readmission](delta-erases-readmission.md). Loads would have to store a memo for each such row, in every format, with rules for replacing it. That was not tried.
- **Fix.** The command [keeps the rows](../kept-rows.md), and orders a patient's dates from all of them.
- **Test.** The cases `delta-misses-some-wards` and `delta-misses-unstored-end`.
