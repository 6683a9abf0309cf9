# Three fixes of rare FHIR misread what 0.4.0 read rightly

- **Found by** a model testing the connectors.
- **How it showed.** An active order of one dose was open for good. A panel that was entered in error dated its member. `relative-date` dropped a resource that had an end, or dated instructions.
- **Cause.** Each new rule looked at one element only.
- **Fix.** Counted doses do not go on, a void panel or report dates nothing, and a resource is skipped only if its own period and instructions have no date. No cost.
- **Test.** "An end or dated instructions…" and the next two in `fhir-rules.txt`.
