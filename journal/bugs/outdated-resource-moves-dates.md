# An outdated FHIR resource moved other events

- **Found by** a model testing the operator's tools.
- **How it showed.** An older delta, whose result had since been redated, moved a death with no date 30 days on, with exit code 0.
- **Cause.** The command places dates by all of its resources. The site dropped the outdated one, but not what it had placed.
- **Fix.** A delta stops if it has an outdated resource of a patient, and would store an event of theirs whose date was moved or borrowed (`OutdatedDates`). The sites of a dealt load tell each other of those patients. A repeat that changes nothing still passes.
- **Rejected.** Undoing each kind of move at the site, which would take a rule for each, and could not date a row again.
- **Cost.** A late delta may stop though its outdated resource placed nothing. A dealt one is checked twice.
- **Test.** `FhirRefreshTest.anOutdatedResourceMovesNoDeath`.
