# A later load moved a discharge before its admission

- **Found by** a model fuzzing the upgrade.
- **How it showed.** A stay began at 10:30 and ended on that date, with no time. After a load that removed the event which had placed the discharge, as the reload after the upgrade does, the discharge lay at 00:00.
- **Cause.** Dates alone had just been made to move back. The discharge went to midnight and the span's end only to its start, and the two were tied by having one time.
- **Fix.** A discharge with no time is otherwise tied to the stay of its visit that ends on its date.
- **Cost.** None measured. No release had the bug.
- **Test.** The case `same-day-discharge`.
