# A custom era missed drugs by a source concept that the site lacks

- **Found by** a model running studies as a researcher would.
- **How it showed.** The exit was the end of observation, and not that of the drug.
- **Cause.** The era found drugs by their codes alone.
- **Fix.** It tests both of the row's concepts by [their tags](atlas-recoded-concept.md).
- **Cost.** As for the ids.
- **Test.** The case `atlas-concept-ids`.
