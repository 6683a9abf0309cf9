# The fix of `classHistory` misdated other admissions

- **Found by** a model reading [that fix](class-history-misdates-by-hours.md).
- **How it showed.** With a date alone in `period.start`, the admission came before the emergency visit. A class that followed the inpatient one, or a second inpatient class, dated it days late. An inpatient class with only a date put it before `period`.
- **Cause.** A time is not "after" its own date. Classes were not compared with an inpatient one that had only an end.
- **Fix.** A timed end counts unless it is before the start, or after the inpatient class's end. A class with no start is ordered by its end. A time on the admission's date takes the place of the date alone. No cost.
- **Test.** "A class that ends at a time…" and the next three in `fhir-rules.txt`.
- **A wrong guess.** A readmission on the day after a discharge is not joined: see `RareInputsTest`. It is only if "still a patient" ends the day before and no row names a destination, as the manual says.
