# An unrelated delta erased a readmission on the day of a discharge

- **Found by** a model testing the clients and loaders. Our [ordering of a delta's dates](delta-leaves-dates-alone.md) caused it.
- **How it showed.** A patient left on a date alone, was back at 16:00, and in intensive care at 21:00. A delta with one result of the next day moved the discharge to 16:00, so `"ADT:discharge" THEN "ADT:admission"` lost the patient.
- **Cause.** Stored events do not say whose ward a visit is. `PlacedEvents` gave it to the first stay that held its date, whose discharge then followed it.
- **Fix.** A ward is of the last stay that had begun by its start, or whose next date it reaches, even if that stay has no end.
- **Cost.** The rule still guesses. Of a tester's 8,000 patients, 270 differed from one load before it. One does since: a stay of one date alone took a timed ward of the stay before, and its discharge moved by three hours. Some wards are [still not known as such](delta-misses-some-wards.md).
- **Test.** The case `delta-keeps-readmission`.
