# FHIR's `Patient/null` was a person

- **Found by** a model testing the clients and readers.
- **How it showed.** All such resources, at all sites, made one timeline.
- **Cause.** Only tables knew the words for "missing".
- **Fix.** Such a subject names no patient, and the resource is skipped.
- **Cost.** None.
- **Test.** The case `fhir-odd-pseudonyms`.
