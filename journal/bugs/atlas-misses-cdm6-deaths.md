# ATLAS missed the deaths of CDM 6.0

**Found by** a model testing the clients and connectors.

**How it showed.** A `Death` criterion found one of two, and a note said that the other came from no OMOP table.

**Cause.** Such a death has `table=person`, and the criterion asked for `table=death`.

**Fix.** It asks for either. A row of `person` ends on the next day as written, as a death does, and gets no such note.

**What else was weighed.** Tagging the event `table=death` would change its id, and which events a load of that table replaces.

**Cost.** A definition that was saved as text before must be translated again. Circe was not run.

**Test.** The case `atlas-cdm6-death`.
