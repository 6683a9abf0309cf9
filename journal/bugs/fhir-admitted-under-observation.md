# A stay began while the patient was under observation

**Found by** a model testing the clients and connectors.

**How it showed.** An inpatient Encounter's history had `EMER` and then `OBSENC`. The admission was 43 hours early.

**Cause.** With no inpatient phase, the admission was the end of the emergency.

**Fix.** It is the end of the last earlier class. An outpatient class that lasts to the Encounter's end was changed afterwards, and dates nothing.

**Cost.** None.

**Test.** An example in `fhir-rules.txt`.
