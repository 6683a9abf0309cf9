# ATLAS passed a demographic criterion of someone with no row in `person`

- **Found by** a model comparing random definitions with Circe on untidy data.
- **How it showed.** A criterion with only dates, or none, held of people whom Circe leaves out.
- **Cause.** Circe joins `person` for every such criterion, and the translation read it only for an age, a gender or the like.
- **Fix.** It then asks for the person's row.
- **Cost.** One guard more; not measured.
- **Test.** The case `atlas-first-visit-without-end`.
