# A period with only an end dated the event by that end

- **Found by** a model testing the clients and readers.
- **How it showed.** A drug asserted in 2024 and ending in 2030 was one day in 2030.
- **Cause.** The start was set to the end before other dates were tried.
- **Fix.** The record dates it, unless that is after the end.
- **Cost.** None.
- **Test.** The case `fhir-other-dates`.
