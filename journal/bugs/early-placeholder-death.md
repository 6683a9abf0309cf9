# The living died on 1900-01-01

**Found by** a model that tried faults which users report of other systems.

**How it showed.** Three of four patients born in 1958 had that date of death, or the year 1. All were dead after their last event.

**Cause.** Only the year 3000 meant alive. An early date counted as missing, which made a death with no date.

**Fix.** FHIR, OMOP's `person` and Synthea mark a death that stands in everyone's field, and `SoundDates` drops it if its date is unsound. That is where the birth is known, also that of a merged record.

**Cost.** With no birth, 1900 is still a real date.

**Test.** An example in `fhir-rules.txt`, and the case `atlas-cdm6-death`.
