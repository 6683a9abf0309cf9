# A patient who died in intensive care stayed in hospital

- **Found by** a model testing the readers of files.
- **How it showed.** An interim bill said "still a patient", and the last row was of intensive care. The stay had no discharge, where 0.4.0 gave one.
- **Cause.** A finished ward ends no stay.
- **Fix.** It does if it ends on the day of the patient's death.
- **Not taken.** Ending every open stay at a death, which would make years in hospital of a registration that nobody closed.
- **Test.** The case `death-in-last-ward`.
