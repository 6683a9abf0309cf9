# ATLAS matched types, units, results and specialties by code

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** A criterion with a type missed a site whose vocabulary release codes that type otherwise. Statuses, modifiers, qualifiers, genders, races and ethnicities had the same flaw.
- **Cause.** Only the ids of [a row's own concepts](atlas-recoded-concept.md) were kept.
- **Fix.** Each such tag has another with the id, which enters no event's id. Definitions test that, or the code where a row has none. A correction that changes the code and not the id loses the id.
- **Cost.** A tag more for each such concept of a row; size not measured.
- **Test.** The case `atlas-recoded-type`.
