# A placeholder in `assertedDate` dropped a diagnosis

- **Found by** a model testing the readers of files.
- **How it showed.** A Condition with a sound `recordedDate` was skipped.
- **Cause.** The extension took that date's place before anyone knew whether it was sound, which depends on the birth.
- **Fix.** A fact has a list of dates to fall back on, and the first sound one counts. No cost.
- **Test.** "A placeholder in an extension…" in `fhir-rules.txt`.
