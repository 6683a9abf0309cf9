# A delta does not know every ward as part of its stay

**Open.** Local dates are right, so `BY DAY` is.

- **Found by** a model testing the clients and loaders, by loading random patients at once and in three parts.
- **How it shows.** A stay ends on a date alone, and a later load has a timed event of its ward on that date. One load puts the discharge after the event, while the delta leaves it before. A date alone may likewise stay before the start of its ward. Of 1,500 crowded patients, 22 differed so in FHIR and 1 in OMOP. The tester saw 7 in MEDS.
- **Cause.** `PlacedEvents` knows a ward only by a stored event of a table of visits, in a visit with no class of its own. A FHIR ward with no code has no event, a visit that is both emergency and inpatient has a class, and MEDS has one table for everything.
- **Not tried.** Stored events would have to say which stay each visit is of. That changes what loads store, and there was no time to have it tested. Guessing from times alone is what [erased a readmission](delta-erases-readmission.md).
- **Test.** The case `delta-misses-some-wards`, marked as a known bug.
