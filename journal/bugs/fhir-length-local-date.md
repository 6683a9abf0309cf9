# An Encounter with a length was discharged on the wrong local date

- **Found by** a model testing the clients and loaders.
- **How it showed.** Admitted at 20:00-05:00 for six hours, a patient left on the same date, and admitted at 09:00 for eleven, on the next. `BY DAY`, `SINCE` and `UNTIL` gave the opposite cohort.
- **Cause.** The end's date was its UTC date plus the start's shift of days.
- **Fix.** It is the date on the start's clock. No other reader derives a date so.
- **Cost.** None. A local date is no part of an id. Stored stays keep their dates until they are loaded again.
- **Test.** The case `fhir-length-local-date`.
