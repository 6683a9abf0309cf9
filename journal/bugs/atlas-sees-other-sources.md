# ATLAS took periods and births from event files and FHIR

- **Found by** a model running studies as a researcher would.
- **How it showed.** A period in an event file prolonged a cohort by five years, and a FHIR birth date made someone 65.
- **Cause.** Neither was limited to OMOP's tables.
- **Fix.** `observed` is only the rows of `observation_period`. As written, `AGE BY YEAR` reads only the births of `person`.
- **Cost.** None measured.
- **Test.** The case `atlas-odd-rows`.
