# A late `person` table left periods that one load would skip

- **Found by** a model following the testers' leads.
- **How it showed.** `observation_period` was loaded first, and `person` with `--add`. Someone who was not in it kept a period.
- **Cause.** A delta reads only its own patients again, but the first `person` table bears on just those whom it lacks.
- **Fix.** That load reads and sends all patients.
- **Cost.** Once for each source.
- **Test.** `KeptRowsTest.aLatePersonTableTakesThePeriodsOfThoseWhomItLacks`.
